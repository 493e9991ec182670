package radio

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/inputfile"
	"ringtalk/internal/gateway/audio"
)

// The actions of keys and commands.
const (
	actionTalk        = "talk"
	actionCarrier     = "carrier"
	actionEmergency   = "emergency"
	actionWithdraw    = "withdraw"
	actionReplay      = "replay"
	actionNextGroup   = "next_group"
	actionAcknowledge = "acknowledge"
)

var keyActions = []string{
	actionTalk, actionCarrier, actionEmergency, actionWithdraw, actionReplay, actionNextGroup, actionAcknowledge,
}

// Config is the radio's configuration file, which docs/radio.md describes.
type Config struct {
	CredentialsFile string   `yaml:"credentials_file"`
	Servers         []string `yaml:"servers"`
	Site            string   `yaml:"site"`
	// Groups are scanned in this order. The first is selected at the start.
	Groups             []string `yaml:"groups"`
	RelayBitsPerSecond int      `yaml:"relay_bits_per_second"`

	// IsPipe replaces both ALSA devices with standard input and output.
	IsPipe         bool   `yaml:"pipe"`
	CaptureDevice  string `yaml:"capture_device"`
	PlaybackDevice string `yaml:"playback_device"`

	Keys []Key `yaml:"keys"`
	// VoiceThresholdDBFS of zero disables the voice detector.
	VoiceThresholdDBFS float64       `yaml:"voice_threshold_dbfs"`
	CommandFIFO        string        `yaml:"command_fifo"`
	TalkTimeout        time.Duration `yaml:"talk_timeout"`

	// Transmitter keys a donor radio, whose audio starts LeadTime later.
	Transmitter *Line         `yaml:"transmitter"`
	LeadTime    time.Duration `yaml:"lead_time"`
}

// Line is one binary input or output of a device.
type Line struct {
	Driver     string `yaml:"driver"`
	Device     string `yaml:"device"`
	Signal     string `yaml:"signal"`
	IsInverted bool   `yaml:"inverted"`
}

// Key binds an input to one of keyActions.
type Key struct {
	Action string `yaml:"action"`
	Line   `yaml:",inline"`
}

// LoadConfig reads and validates a YAML file. An unknown key is an error, and paths are relative to the file.
func LoadConfig(path string) (Config, error) {
	config := Config{
		CaptureDevice: "default", PlaybackDevice: "default",
		TalkTimeout: 2 * time.Minute, LeadTime: 300 * time.Millisecond,
	}
	content, err := inputfile.ReadText(path)
	if err == nil {
		err = inputfile.DecodeYAML(content, &config)
	}
	if err == nil {
		err = config.validate()
	}
	if err != nil {
		return config, fmt.Errorf("radio configuration %s: %w", path, err)
	}
	inputfile.ResolvePaths(path, &config.CredentialsFile, &config.CommandFIFO)
	for index := range config.Keys {
		inputfile.ResolvePaths(path, &config.Keys[index].Device)
	}
	if config.Transmitter != nil {
		inputfile.ResolvePaths(path, &config.Transmitter.Device)
	}
	return config, nil
}

// isHalfDuplex reports whether the output can reach the input, or cannot be heard during it.
func (c *Config) isHalfDuplex() bool {
	return c.Transmitter != nil || c.VoiceThresholdDBFS != 0 && !c.IsPipe ||
		slices.ContainsFunc(c.Keys, func(key Key) bool { return key.Action == actionCarrier })
}

// canTalk reports whether anything can start a burst.
func (c *Config) canTalk() bool {
	return c.VoiceThresholdDBFS != 0 || c.CommandFIFO != "" || slices.ContainsFunc(c.Keys, func(key Key) bool {
		return key.Action == actionTalk || key.Action == actionCarrier || key.Action == actionEmergency
	})
}

func (c *Config) validate() error {
	var problems []error
	require := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			problems = append(problems, fmt.Errorf(format, arguments...))
		}
	}
	require(c.CredentialsFile != "", "credentials_file is empty")
	require(len(c.Servers) > 0, "servers is empty")
	for _, server := range c.Servers {
		_, _, err := net.SplitHostPort(server)
		require(err == nil, "servers: %w", err)
	}
	require(len(c.Groups) > 0, "groups is empty")
	for index, group := range c.Groups {
		err := identity.ValidateName(group)
		require(err == nil, "groups[%d]: %w", index, err)
		require(slices.Index(c.Groups, group) == index, "groups has %q twice", group)
	}
	require(c.RelayBitsPerSecond >= 0, "relay_bits_per_second is negative: %d", c.RelayBitsPerSecond)
	problems = append(problems, audio.ValidateThreshold(c.VoiceThresholdDBFS))
	require(c.TalkTimeout >= time.Second, "talk_timeout is %s, expected at least 1s", c.TalkTimeout)
	require(c.LeadTime >= 0 && c.LeadTime <= time.Second, "lead_time is %s, expected 0s to 1s", c.LeadTime)
	for index, key := range c.Keys {
		require(slices.Contains(keyActions, key.Action),
			"keys[%d].action is %q, expected one of %q", index, key.Action, keyActions)
		_, err := newLineReader(key.Line)
		require(err == nil, "keys[%d]: %w", index, err)
		require(key.Device != "", "keys[%d].device is empty", index)
	}
	if c.Transmitter != nil {
		_, err := newLineWriter(*c.Transmitter)
		require(err == nil, "transmitter: %w", err)
		require(c.Transmitter.Device != "", "transmitter.device is empty")
	}
	return errors.Join(problems...)
}
