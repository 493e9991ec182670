package admin

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/recording"
	"ringtalk/internal/recording/export"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
)

// awaitAudited is await for an access to the recordings of entry.Target. It stores entry before the caller gets the result.
func awaitAudited[T any](
	r *request, entry directory.AuditEntry, start func(*recording.Service, func(T, error)),
) (result T, _ error) {
	if err := r.checkCallAccess(entry.Target); err != nil {
		return result, err
	}
	return awaitOperation(r, func(done func(T, error)) { start(r.handler.config.Node.Recordings, done) },
		func(T) directory.AuditEntry { return entry })
}

// recordingSource implements export.Source on behalf of a request's caller.
type recordingSource struct{ request *request }

// exactSource is a recordingSource that searches only the group that a query names.
type exactSource struct{ recordingSource }

// Search includes the incidents that opened under a substitute of query.Group.
func (s recordingSource) Search(search query.Request) (query.Page, error) {
	if search.Group == "" || wire.IsCallGroup(search.Group) {
		return exactSource{s}.Search(search)
	}
	substitutes, err := s.request.fetchSubstitutes(search.Group)
	var probe groupProbe
	if err == nil {
		// A search of each unreadable name would wait for its range, one after the other.
		probe, err = s.request.probeGroups(substitutes.Unreadable, search)
		substitutes.Unreadable = probe.groupsWithRecordings
	}
	if err != nil {
		return query.Page{}, err
	}
	filter := export.Filter{Groups: substitutes.Unreadable, Talkers: []string{search.Talker}, From: search.From, To: search.To}
	for _, incident := range substitutes.Incidents {
		filter.Groups = append(filter.Groups, incident.Name)
	}
	if !substitutes.IsNameUnknown || len(substitutes.Incidents) == 0 {
		filter.Groups = append(filter.Groups, search.Group)
	}
	page, err := export.SearchPage(exactSource{s}, filter, search.Limit, search.Cursor)
	page.UnreachableServers = append(page.UnreachableServers, probe.unreachableServers...)
	slices.Sort(page.UnreachableServers)
	page.UnreachableServers = slices.Compact(page.UnreachableServers)
	return page, err
}

func (s exactSource) Search(search query.Request) (query.Page, error) {
	detail := encodeRecordingQuery(search).Encode()
	entry := directory.AuditEntry{Action: "recording.search", Target: search.Group, Detail: detail}
	page, err := awaitAudited(s.request, entry, func(service *recording.Service, done func(query.Page, error)) {
		s.request.searchVisible(service.Queries, search, done)
	})
	if err != nil {
		return page, err
	}
	if len(page.Recordings)+len(page.UnstoredRecordings) == 0 && search.Cursor == "" {
		return page, s.checkNames(search)
	}
	var fields []displayNameField
	for index := range page.Recordings {
		fields = append(fields, newTalkerField(&page.Recordings[index]))
	}
	return page, s.request.fillDisplayNames(fields)
}

// checkNames refuses a query without results if the directory denies its group or talker, which is then misspelled.
func (s recordingSource) checkNames(search query.Request) (err error) {
	service := s.request.handler.config.Directory
	var isUnknown bool
	if search.Group != "" {
		isUnknown, err = awaitValue(s.request, func(done func(bool)) {
			service.FetchAccessHistory(wire.GroupID(search.Group), nil, func(access directory.RecordingAccess, _ error) {
				done(access.IsUnknownGroup)
			})
		})
	}
	if isUnknown {
		return httpapi.NewError(http.StatusNotFound, "group %q does not exist, and has no such recording", search.Group)
	}
	if search.Talker != "" && err == nil {
		return s.request.checkHandsetName(search.Talker)
	}
	return err
}

// checkHandsetName refuses a name that no handset or member has ever had.
func (r *request) checkHandsetName(name string) error {
	history, err := r.fetchNameHistory([]string{name})
	if err == nil && history.IsUnknown(name) {
		return httpapi.NewError(http.StatusNotFound, "handset %q does not exist", name)
	}
	return err
}

func (r *request) fetchNameHistory(handsets []string) (directoryservice.NameHistory, error) {
	service := r.handler.config.Directory
	return awaitValue(r, func(done func(directoryservice.NameHistory)) { service.FetchNameHistory(handsets, done) })
}

func (s recordingSource) Fetch(group string, token uint64) (query.Recording, error) {
	entry := directory.AuditEntry{Action: "recording.fetch", Target: group, Detail: fmt.Sprint("token ", token)}
	fetch := func(service *recording.Service, done func(query.Recording, error)) {
		service.Queries.Fetch(group, token, done)
	}
	getBurst := func(fetched query.Recording) query.Entry { return fetched.Entry }
	fetched, err := awaitBurst(s.request, entry, getBurst, fetch)
	if err == nil {
		err = s.request.fillDisplayNames([]displayNameField{newTalkerField(&fetched.Entry)})
	}
	return fetched, err
}

func (s recordingSource) FetchDeliveries(group string, token uint64) ([]receipt.Delivery, error) {
	entry := directory.AuditEntry{Action: "recording.delivery", Target: group, Detail: fmt.Sprint("token ", token)}
	getBurst := func(list []receipt.Delivery) query.Entry { return describeDeliveredBurst(list[0]) } // It has at least the talker.
	return awaitBurst(s.request, entry, getBurst, func(service *recording.Service, done func([]receipt.Delivery, error)) {
		service.Receipts.FetchDeliveries(group, token, done)
	})
}

// displayNameField receives the display name that handset had at instant.
type displayNameField struct {
	handset string
	instant time.Time
	value   *string
}

func newTalkerField(entry *query.Entry) displayNameField {
	return displayNameField{entry.Talker, entry.StartedAt, &entry.TalkerDisplayName}
}

func (r *request) fillDisplayNames(fields []displayNameField) error {
	var handsets []string
	for _, field := range fields {
		handsets = append(handsets, field.handset)
	}
	names, err := r.fetchNameHistory(handsets)
	for _, field := range fields {
		*field.value = names.GetDisplayName(field.handset, field.instant)
	}
	return err
}
