package radio

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"ringtalk/client"
)

const (
	savedProfileVersion = 1
	// The input waits for the first profile for profileTimeout, or for profileRefreshTimeout if one has been saved.
	profileTimeout        = 10 * time.Second
	profileRefreshTimeout = time.Second
)

// savedProfile is the content of the radio's profile file.
type savedProfile struct {
	Version int             `json:"version"`
	Profile *client.Profile `json:"profile"`
	// TalkGroup is radio.talkGroup as of SavedAt.
	TalkGroup string    `json:"talkGroup,omitempty"`
	SavedAt   time.Time `json:"savedAt,omitzero"`
}

// startupState holds the input until the profile says which group gets it.
type startupState struct {
	isHolding bool
	deadline  time.Time
	inputs    []heldInput
}

type heldInput struct {
	receivedAt time.Time
	operation  func()
}

// loadProfile returns the zero value if file has no usable profile.
func (r *radio) loadProfile(file client.AlarmFile) (saved savedProfile) {
	content, err := file.Load()
	if err == nil && content != nil {
		if err = json.Unmarshal(content, &saved); err == nil && saved.Version != savedProfileVersion {
			err = fmt.Errorf("version is %d, expected %d", saved.Version, savedProfileVersion)
		}
	}
	if err != nil {
		r.logger.Warn("the saved profile is ignored", "path", file, "error", err)
		return savedProfile{}
	}
	return saved
}

// resumeTalk continues the private call or the emergency of the previous run.
func (r *radio) resumeTalk(saved savedProfile) {
	r.profile = saved.Profile
	r.handset.ResumeTalk(saved.TalkGroup, time.Since(saved.SavedAt))
	if selection := r.handset.Selection(); selection.GetTalkGroup() == saved.TalkGroup && saved.TalkGroup != selection.Selected {
		r.selection = selection
		r.setTalkGroup(saved.TalkGroup)
	}
}

func (r *radio) requestProfileSave() {
	r.latestProfile.Store(&savedProfile{savedProfileVersion, r.profile, r.talkGroup, r.now})
	if r.profile != nil && len(r.profileChanged) == 0 {
		r.profileChanged <- struct{}{}
	}
}

// saveProfiles writes file after each signal on r.profileChanged, also after one that is pending at the end.
func (r *radio) saveProfiles(file client.AlarmFile) {
	for range r.profileChanged {
		content, err := json.Marshal(r.latestProfile.Load())
		if err == nil {
			err = file.Save(content)
		}
		if err != nil {
			r.logger.Error("cannot keep the profile across a restart", "path", file, "error", err)
		}
	}
}

func (r *radio) handleProfile() {
	r.profile = new(r.handset.Profile())
	r.requestProfileSave()
	r.releaseInput()
	isSpeechProvisional := r.talk.proxy != nil && r.talk.proxy.IsRequestProvisional()
	r.isSelectionProvisional = r.isSelectionProvisional || isSpeechProvisional
	if r.isSelectionProvisional && !slices.Contains(r.handset.Profile().ListTalkGroups(), r.talkGroup) {
		if isSpeechProvisional {
			r.endTalk() // A key that is still held continues in the group that the profile selects.
		}
		r.followSelection()
	}
	r.isSelectionProvisional = false
}

// postInput is post for audio, keys and commands. An emergency does not wait for the profile.
func (r *radio) postInput(isEmergency bool, operation func()) {
	r.post(func() {
		if isEmergency {
			r.releaseInput()
		}
		if r.startup.isHolding {
			r.startup.inputs = append(r.startup.inputs, heldInput{r.now, operation})
		} else {
			operation()
		}
	})
}

// releaseInput runs the held operations with the times at which they arrived.
func (r *radio) releaseInput() {
	if !r.startup.isHolding {
		return
	}
	r.followSelection()
	inputs, now := r.startup.inputs, r.now
	r.startup = startupState{}
	for _, input := range inputs {
		r.now = input.receivedAt
		r.updateTalk()
		input.operation()
		r.updateTalk()
	}
	r.now = now
}
