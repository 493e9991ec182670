package client

import (
	"fmt"
	"log/slog"
	"slices"

	"ringtalk/internal/handset"
)

// Config describes one handset. Credentials and Servers are required.
type Config struct {
	Credentials *Credentials
	// Servers lists the UDP "host:port" of some servers, preferably one in each site. The handset
	// learns the others. Names are resolved in the background, and again while no server answers.
	Servers []string
	// ServerURLs maps an entry of Servers to the base URL of that server, for use while UDP is blocked.
	// It is needed only if that is not HTTPS on the same host and port number.
	ServerURLs map[string]string
	// DisableFallback limits the handset to UDP and to the addresses that routes name. Set it for a
	// handset on the servers' own network, where silence can only mean that a server has failed.
	DisableFallback bool
	// Site names the site whose servers are nearest. Empty means no preference.
	Site string
	// FramesPerDatagram is how many frames the talker sends together. Zero adapts it to the path.
	FramesPerDatagram int
	// UseHomeServer receives all groups through one server. It saves sessions and a quarter of the
	// idle packets, and is off because it costs a third more server CPU and 13 ms per grant. Turn it
	// on for a handset in very many groups. See journal/media-topology.md.
	UseHomeServer bool
	// Selection is the initial Selection of a Handset. With the zero value, it joins and selects
	// each incident that a dispatcher assigns it to. An InlineHandset has no Selection.
	Selection Selection
	// Profile, unless it is nil, is a result of Handset.Profile that an earlier run has stored. It applies until the
	// servers send one, so that an emergency after a start without coverage has its group.
	Profile *Profile
	// Reception is the initial value for Handset.SetReception.
	Reception Reception
	// Instance identifies one run of a gateway's user; see Handset.Resume. Zero selects a random value.
	Instance uint64
	// ImmediatePlayout delivers frames in order as soon as possible, for an application that has
	// its own jitter buffer.
	ImmediatePlayout bool
	// PlaysAtOnce promises that every frame of a group has been handed to the audio device when OnEvent returns from the
	// group's EventBurstEnded. The next talker then starts about 200 ms sooner, instead of when the frames expire. It is
	// off because an application that still queues frames then would play them during the next hold. It has no effect
	// with ImmediatePlayout. See journal/playout.md.
	PlaysAtOnce bool
	// PrefetchMissed downloads the start of each missed burst before EventBurstMissed, which saves a
	// round trip and the stalls in it. It is off because it uses data for bursts that nobody replays.
	// Turn it on if the application fetches every missed burst. See journal/recording-catch-up.md.
	PrefetchMissed bool
	// ReportsPlayout makes frames count as played only by Handset.ReportPlayed. It is off because OnFrame
	// normally plays them. Turn it on for a gateway, whose user may not receive what OnFrame delivers.
	ReportsPlayout bool
	// ReportsTalk is for an application that buffers audio in either direction, such as a gateway. It calls NoteOutput,
	// BeginTransmission, EndTransmission, ReportReadBack and ConfirmTalkGroup, and ReportReplayed after Replay. Without
	// it the handset infers those from its frames, presses and events.
	ReportsTalk bool
	// Relay offers uplink capacity for forwarding frames to other handsets.
	Relay RelayConfig
	// OnEvent and OnFrame are called one at a time, in the order of occurrence. They may call any
	// method of the handset. Either may be nil.
	OnEvent func(Event)
	OnFrame func(Frame)
	// FrameSink, if not nil, gets the frames of a Handset in place of OnFrame.
	FrameSink FrameSink
	// OnReplayFrame is like OnFrame for the frames of Handset.Replay, which are never live audio.
	OnReplayFrame func(ReplayFrame)
	// AlarmStore keeps the alarms, of which the next run repeats the open ones. Nil selects a file in
	// $STATE_DIRECTORY, or else in the directory ringtalk of os.UserConfigDir.
	AlarmStore AlarmStore
	// DefersAlarmWrites makes Press, RaiseAlarm and WithdrawAlarms return before the write to AlarmStore. It is off
	// because a crash just then loses an unsent alarm. Turn it on for a gateway, whose audio must not wait for a
	// disk. See Handset.FlushAlarms and journal/bugs/bug-clients-32-slow-gateway-disk.md.
	// Connect then also leaves a stalled read of a file to the background.
	DefersAlarmWrites bool
	// BurstStore keeps the speech that no server has confirmed, which the next run uploads. Nil selects a file
	// beside that of the alarms, or none if AlarmStore is not an AlarmFile.
	BurstStore BurstStore
	// BeforeBurstSave, unless it is nil, precedes each write to BurstStore, so that a gateway can first save the
	// backlog that it took back. An error postpones the write. It may block, and must not use the handset.
	BeforeBurstSave func() error
	// ReceiptStore lets the next run tell dispatchers which bursts this one did not play, also after a crash. It is
	// written about twice for each burst. Nil selects a file like that of BurstStore. Logger gets its errors.
	ReceiptStore ReceiptStore
	// Renewal says how a Handset renews its certificate after half of its lifetime. With nil, it uses its
	// session, and saves the result at Credentials.Path or else beside the default alarm file.
	Renewal *RenewalConfig
	// Logger receives diagnostics. Nil discards them.
	Logger *slog.Logger
}

// buildCoreConfig validates c and converts it for the protocol core.
func (c Config) buildCoreConfig() (handset.Config, error) {
	if err := c.Credentials.validate(); err != nil {
		return handset.Config{}, err
	}
	for server, url := range c.ServerURLs {
		if !slices.Contains(c.Servers, server) {
			return handset.Config{}, fmt.Errorf("%w: ServerURLs has the key %q, which is not in Servers", ErrInvalidConfig, server)
		}
		if _, err := (EnrollmentConfig{URLs: []string{url}}).newCaller(nil); err != nil {
			return handset.Config{}, err
		}
	}
	return handset.Config{
		Credentials:       c.Credentials.convert(),
		Site:              c.Site,
		FramesPerDatagram: c.FramesPerDatagram,
		UseHomeServer:     c.UseHomeServer,
		Instance:          c.Instance,
		ImmediatePlayout:  c.ImmediatePlayout,
		PlaysAtOnce:       c.PlaysAtOnce,
		PrefetchMissed:    c.PrefetchMissed,
		ReportsPlayout:    c.ReportsPlayout,
		Relay:             handset.RelayConfig(c.Relay),
		OnEvent:           func(event handset.Event) { c.OnEvent(convertEvent(event)) },
		OnFrame:           func(frame handset.Frame) { c.OnFrame(Frame(frame)) },
	}, nil
}

// applyDefaults replaces the nil callbacks and logger.
func (c *Config) applyDefaults() {
	if c.OnEvent == nil {
		c.OnEvent = func(Event) {}
	}
	if c.OnFrame == nil {
		c.OnFrame = func(Frame) {}
	}
	if c.OnReplayFrame == nil {
		c.OnReplayFrame = func(ReplayFrame) {}
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
}
