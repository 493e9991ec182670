package demo

import "ringtalk/client"

// leaveVoiceMessage captures frames for the crew's group at once, as a crew without the floor would in real time.
func (c *crew) leaveVoiceMessage(handset *client.Handset, frames [][]byte) {
	if _, err := handset.StartVoiceMessage(c.group, client.PriorityNormal); err != nil {
		return
	}
	defer handset.FinishVoiceMessage()
	c.logger.Printf("%-12s %s records a voice message", c.group, c.name)
	for _, frame := range frames {
		if handset.AddVoiceMessageFrame(frame) != nil {
			return
		}
	}
}
