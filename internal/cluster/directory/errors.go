package directory

import (
	"errors"
	"fmt"
	"time"

	"ringtalk/internal/base/apierror"
)

// ErrSuperseded means that a range did not apply a command, because it might have undone a later one.
var ErrSuperseded = errors.New(
	"another request has changed the same data meanwhile; repeat the change if it is still needed",
)

// NewStandingGroupError refuses a change of an incident whose name a standing group has.
func NewStandingGroupError(name string) *apierror.Error {
	return apierror.New(apierror.CodeConflict, "group %q is a standing group, not an incident", name)
}

// NewShorteningError refuses a dispatcher's change that would keep a group's bursts for less than minimum.
func NewShorteningError(group string, minimum time.Duration) error {
	return apierror.New(
		apierror.CodeForbidden,
		"only an operator can set the retention of %q below %s or turn recording off",
		group,
		NewRetention(minimum),
	)
}

// FormatNames returns the first name, and the number of the others.
func FormatNames(kind string, names []string) string {
	if len(names) == 1 {
		return fmt.Sprintf("%s %q", kind, names[0])
	}
	return fmt.Sprintf("%s %q (and %d more)", kind, names[0], len(names)-1)
}

// NewRestoreWaitError refuses a change of a group or handset whose range awaits its restore.
func NewRestoreWaitError(kind, name string) *apierror.Error {
	return newRestoreWaitError(fmt.Sprintf("%s %q belongs to a range that", kind, name))
}

// NewIncompleteListError refuses a list that would lack the groups or handsets of a range that awaits its restore.
func NewIncompleteListError(rangeID uint32) *apierror.Error {
	return newRestoreWaitError(fmt.Sprintf("the list would be incomplete, because range %d", rangeID))
}

func newRestoreWaitError(subject string) *apierror.Error {
	refusal := apierror.New(apierror.CodeConflict, "%s awaits its restore; "+
		"run 'ringtalk restore FILE', or 'ringtalk restore --empty' if there is no backup", subject)
	refusal.Reason = apierror.ReasonAwaitsRestore
	return refusal
}
