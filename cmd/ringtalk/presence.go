package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"ringtalk/internal/cluster/presence"
)

// describePresence returns, for example, "sound off, last contact 3s ago".
func describePresence(member presence.Member) string {
	text := strings.ReplaceAll(string(member.State), "_", " ")
	if member.IsSoundUnknown {
		text += ", sound unknown"
	}
	if member.ContactAgeMillis == nil {
		return text
	}
	age := time.Duration(*member.ContactAgeMillis) * time.Millisecond
	return fmt.Sprintf("%s, last contact %s ago", text, age.Round(time.Second))
}

func printPartialPresence(w io.Writer, report presence.Report) {
	if report.IsPresencePartial {
		fmt.Fprintln(w, "a server did not answer, so further members may be listening")
	}
}
