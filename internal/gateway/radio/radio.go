// Package radio is a headless handset for a vehicle's computer, a donor radio or another program. It connects audio
// devices and keys to one floorproxy.Proxy for each group in which it talks. See docs/radio.md.
//
// One goroutine owns all state. Devices and the handset's callbacks post operations to it, and it never waits for them.
package radio

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/opus"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/gateway/audio"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/proxyset"
	"ringtalk/internal/gateway/speechfile"
	"ringtalk/internal/handset"
)

const (
	sampleRate       = 16000
	frameSampleCount = sampleRate / int(time.Second/client.FrameDuration)
	// maintenanceInterval bounds the queued speech that a power loss takes.
	maintenanceInterval = time.Second
	// shutdownTimeout is how long queued speech is still sent. The rest is saved for the next run.
	shutdownTimeout = 5 * time.Second
)

type radio struct {
	config  Config
	logger  *slog.Logger
	handset *client.Handset
	codec   *audio.Codec
	// ctx ends after the last operation has run.
	ctx        context.Context
	operations chan func()

	// now is the time of the running operation.
	now time.Time
	// selection is the handset's as of followSelection, and talkGroup the group of which the user has been told.
	selection client.Selection
	talkGroup string
	startup   startupState
	// profile is the latest one that a server has sent to any run, or nil.
	profile *client.Profile
	// isSelectionProvisional is true until a server's profile arrives or the user selects a group.
	isSelectionProvisional bool
	proxies                proxyset.Set
	talk                   talkState
	output                 output
	replay                 replayState

	// isEnding means that the radio exits once its speech is stored, or at shutdownDeadline unless that is zero.
	isEnding         bool
	shutdownDeadline time.Time
	failure          error
	// speechLoss is the first loss of speech. It is the failure of a pipe that ends with its input.
	speechLoss error
	// refusal says why the servers refuse the handset's certificate. It is nil while they do not.
	refusal error

	// The remaining fields are shared with the goroutines of the devices.
	devices                     sync.WaitGroup
	playbackFrames              chan playbackFrame
	latestProfile               atomic.Pointer[savedProfile]
	profileChanged              chan struct{}
	isKeyed, isTransmitterReady atomic.Bool
	keyingChanged               chan struct{}
}

// Run operates the radio of config, which LoadConfig has returned, until ctx ends. Only a pipe uses input and output,
// and it also ends with input.
func Run(ctx context.Context, config Config, input io.Reader, output io.Writer, logger *slog.Logger) error {
	credentials, err := client.LoadCredentials(config.CredentialsFile)
	if err != nil {
		return fmt.Errorf("credentials_file: %w", err)
	}
	radioContext, cancel := context.WithCancel(context.Background())
	defer cancel()
	r := &radio{
		config: config, logger: logger, codec: audio.NewCodec(opus.BandwidthWideband), ctx: radioContext,
		operations: make(chan func(), 256), talkGroup: config.Groups[0], now: time.Now(), isSelectionProvisional: true,
		talk:           talkState{keys: map[string]*heldKey{}},
		playbackFrames: make(chan playbackFrame, playbackCapacity), keyingChanged: make(chan struct{}, 1),
		profileChanged: make(chan struct{}, 1),
	}
	profileFile := client.GetStateFile(credentials, "-radio.profile")
	handsetConfig := r.buildHandsetConfig(credentials)
	r.startup = startupState{isHolding: true, deadline: r.now.Add(profileTimeout)}
	saved := r.loadProfile(profileFile)
	if handsetConfig.Profile = saved.Profile; handsetConfig.Profile != nil {
		r.startup.deadline = r.now.Add(profileRefreshTimeout)
	}
	r.proxies = proxyset.Set{
		Logger: logger, ConfigureProxy: r.configureProxy, OnSpeechLost: r.recordSpeechLoss,
		SaveRequests: speechfile.NewSaveSignal(),
	}
	r.talk.detector.ThresholdDBFS = config.VoiceThresholdDBFS
	if r.handset, err = client.Connect(handsetConfig); err != nil {
		return err
	}
	defer r.handset.Close()
	r.proxies.OnReadBack = r.handset.ReportReadBack
	r.resumeTalk(saved)
	r.proxies.Start(r.handset)
	if err := r.restoreSpeech(client.GetStateFile(credentials, "-radio.speech")); err != nil {
		return err
	}
	go func() {
		err := r.handset.Run(context.Background())
		r.post(func() { r.beginShutdown(err) })
	}()
	context.AfterFunc(ctx, func() { r.post(func() { r.beginShutdown(nil) }) })
	r.startDevices(radioContext, input, output)
	logger.Info("radio started", "handset", credentials.Name, "is_half_duplex", config.isHalfDuplex())
	r.devices.Go(r.saveSpeechPeriodically)
	r.devices.Go(func() { r.saveProfiles(profileFile) })
	r.runOperations()
	cancel()
	close(r.profileChanged)
	r.proxies.Close()
	r.devices.Wait()
	r.saveSpeech(r.proxies.TakeSnapshot())
	if r.shutdownDeadline.IsZero() { // Only the end of a pipe's input sets no deadline.
		return cmp.Or(r.refusal, r.speechLoss)
	}
	return r.failure
}

func (r *radio) recordSpeechLoss(group string, reason client.Reason) {
	r.speechLoss = cmp.Or(r.speechLoss, fmt.Errorf("speech for group %q was lost: %s", group, reason))
}

func (r *radio) buildHandsetConfig(credentials *client.Credentials) client.Config {
	return client.Config{
		Credentials: credentials, Servers: r.config.Servers, Site: r.config.Site, Logger: r.logger,
		Selection:         client.Selection{Selected: r.config.Groups[0], Scanned: r.config.Groups},
		Relay:             client.RelayConfig{UplinkBitsPerSecond: r.config.RelayBitsPerSecond},
		DefersAlarmWrites: true,
		ReportsTalk:       true,
		BeforeBurstSave:   r.proxies.SaveBacklogs,
		OnEvent:           r.postEvent,
		// The speech for a transmitter waits for Config.LeadTime in the radio's own queue.
		PlaysAtOnce: r.config.Transmitter == nil,
		OnFrame: func(frame client.Frame) {
			frame.Payload = slices.Clone(frame.Payload)
			r.post(func() { r.handleLiveFrame(frame) })
		},
		OnReplayFrame: func(frame client.ReplayFrame) { r.post(func() { r.handleReplayFrame(frame) }) },
	}
}

// postEvent keeps the promise of client.Config.PlaysAtOnce before it returns.
func (r *radio) postEvent(event client.Event) {
	r.post(func() { r.handleEvent(event) })
	if event.Type == client.EventBurstEnded && r.config.Transmitter == nil {
		flushed := make(chan struct{})
		r.post(func() {
			r.flushLiveSpeech(event.Group)
			close(flushed)
		})
		select {
		case <-flushed:
		case <-r.ctx.Done():
		}
	}
}

// post runs operation on the radio's goroutine, unless that has ended.
func (r *radio) post(operation func()) {
	select {
	case r.operations <- operation:
	case <-r.ctx.Done():
	}
}

func (r *radio) runOperations() {
	for ticks, maintenance := time.Tick(client.FrameDuration), time.Tick(maintenanceInterval); ; r.updateTalk() {
		select {
		case operation := <-r.operations:
			r.now = time.Now()
			operation()
		case <-ticks:
			if r.now = time.Now(); r.now.After(r.startup.deadline) {
				r.releaseInput()
			}
			r.detectMissingInput()
			r.announceMove()
			r.proxies.Tick()
			r.updateReplay()
			r.playDueFrames()
			if r.isEnding && r.canExit() {
				return
			}
		case <-maintenance:
			if r.proxies.UpdateScannedGroups(r.config.Groups); wire.IsCallGroup(r.talkGroup) {
				r.requestProfileSave() // SavedAt dates the end of the process.
			}
		}
	}
}

// beginShutdown keeps the first failure, which is nil for a signal.
func (r *radio) beginShutdown(failure error) {
	r.releaseInput()
	r.isEnding, r.failure = true, cmp.Or(r.failure, failure)
	r.shutdownDeadline = cmp.Or(r.shutdownDeadline, time.Now().Add(shutdownTimeout))
}

func (r *radio) canExit() bool {
	isBusy := r.talk.proxy != nil || r.proxies.PrepareEnd()
	return !isBusy || r.refusal != nil || !r.shutdownDeadline.IsZero() && time.Now().After(r.shutdownDeadline)
}

func (r *radio) configureProxy(proxy *floorproxy.Proxy) {
	proxy.Handset, proxy.PlayTone = proxyHandset{r.handset, &r.refusal}, r.output.queueTone
	r.updateEndpoint(proxy)
}

func (r *radio) updateEndpoint(proxy *floorproxy.Proxy) {
	proxy.SetEndpoint(floorproxy.Endpoint{CanSend: r.refusal == nil, CanHear: true, Notifier: floorNotifier{r, proxy}})
}

// setRefusal makes every key fail at once, unless refusal is nil. Queued speech is kept for a new certificate.
func (r *radio) setRefusal(refusal error) {
	r.refusal = refusal
	for proxy := range r.proxies.ListProxies() {
		r.updateEndpoint(proxy)
	}
}

// proxyHandset starts no press while the certificate is refused, because each would end with no_quorum.
type proxyHandset struct {
	*client.Handset
	refusal *error
}

func (h proxyHandset) Press(group string, priority client.Priority) (id client.RequestID, err error) {
	if *h.refusal != nil {
		return id, *h.refusal
	}
	return h.Handset.Press(group, priority)
}

func (h proxyHandset) PressForAlarm(group string) (id client.RequestID, err error) {
	if *h.refusal != nil {
		return id, *h.refusal
	}
	return h.Handset.PressForAlarm(group)
}

func (h proxyHandset) PressForAudience(audience client.Audience, priority client.Priority) (id client.RequestID, err error) {
	if *h.refusal != nil {
		return id, *h.refusal
	}
	return h.Handset.PressForAudience(audience, priority)
}

func (r *radio) handleEvent(event client.Event) {
	r.logEvent(event)
	switch event.Type {
	case client.EventConnected:
		r.setRefusal(nil)
	case client.EventDisconnected:
		if handset.IsCertificateRefusal(event.Err) {
			r.setRefusal(event.Err)
			r.releaseInput()
		}
	case client.EventProfileChanged:
		r.handleProfile()
	case client.EventSelectionChanged:
		r.followSelection()
		r.proxies.UpdateScannedGroups(r.config.Groups)
	case client.EventBurstMissed:
		r.replay.handleMissedBurst(event)
	case client.EventReplayEnded:
		r.finishReplay(proxyset.BurstID{Group: event.Group, Token: event.Token})
	}
	r.proxies.HandleEvent(event)
}

func (r *radio) logEvent(event client.Event) {
	if event.Type == client.EventLeaseRenewed {
		return
	}
	attributes := slices.DeleteFunc([]slog.Attr{
		slog.String("group", event.Group), slog.String("talker", event.Talker), slog.String("reason", string(event.Reason)),
	}, func(attribute slog.Attr) bool { return attribute.Value.String() == "" })
	if event.Alarm != nil {
		attributes = append(attributes,
			slog.Any("state", event.Alarm.State), slog.Bool("is_withdrawn", event.Alarm.IsWithdrawn))
	}
	if event.Err != nil {
		attributes = append(attributes, slog.Any("error", event.Err))
	}
	r.logger.LogAttrs(r.ctx, slog.LevelInfo, string(event.Type), attributes...)
}
