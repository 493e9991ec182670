package admin

import (
	"archive/zip"
	"cmp"
	"context"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/media/recording"
	"ringtalk/internal/media/recording/export"
	"ringtalk/internal/network/httpapi"
)

const recordingsPath = "/v1/recordings"

// attachment is a response that is a file instead of JSON.
type attachment struct {
	name, contentType string
	write             func(io.Writer) error
}

func (a attachment) send(writer http.ResponseWriter) error {
	writer.Header().Set("Content-Type", a.contentType)
	writer.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": a.name}))
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-store")
	return a.write(writer)
}

func (h *Handler) addRecordingRoutes() {
	const burstPath, role = groupsPath + "/{name}/recordings/{token}", identity.RoleDispatcher
	h.route("GET "+recordingsPath, role, func(r *request) (any, error) {
		query, err := parseRecordingQuery(r)
		if err != nil {
			return nil, err
		}
		return recordingSource{r}.Search(query)
	})
	h.route("GET "+recordingsPath+"/export", role, exportRecordings)
	h.route("GET "+burstPath, role, withToken(func(r *request, token uint64) (any, error) {
		return recordingSource{r}.Fetch(r.PathValue("name"), token)
	}))
	h.route("GET "+burstPath+"/audio", role, withToken(func(r *request, token uint64) (any, error) {
		fetched, err := recordingSource{r}.Fetch(r.PathValue("name"), token)
		file := export.Encode(fetched)
		return attachment{file.Name, file.ContentType, func(writer io.Writer) error {
			_, err := writer.Write(file.Data)
			return err
		}}, err
	}))
	h.route("GET "+burstPath+"/delivery/{handset}", role, withToken(func(r *request, token uint64) (any, error) {
		group, handset := r.PathValue("name"), r.PathValue("handset")
		detail := fmt.Sprintf("token %d, handset %s", token, handset)
		entry := directory.AuditEntry{Action: "recording.delivery", Target: group, Detail: detail}
		return awaitAudited(r, entry, func(service *recording.Service, done func(recording.Delivery, error)) {
			service.FetchDelivery(group, token, handset, done)
		})
	}))
}

func withToken(serve func(r *request, token uint64) (any, error)) serveFunc {
	return func(r *request) (any, error) {
		token, err := strconv.ParseUint(r.PathValue("token"), 10, 64)
		if err != nil || token == 0 {
			return nil, httpapi.NewError(http.StatusBadRequest, "token is %.30q, expected a positive integer", r.PathValue("token"))
		}
		return serve(r, token)
	}
}

// awaitAudited is await for an access to recordings. It records entry before the caller gets the result.
func awaitAudited[T any](r *request, entry directory.AuditEntry, start func(*recording.Service, func(T, error))) (T, error) {
	operations := r.handler.config.Operations
	return await(r, func(done func(T, error)) {
		start(operations.Recordings, func(value T, err error) {
			if entry.Actor = r.caller.Name; err == nil {
				operations.Directory.RecordAudit(entry)
			}
			done(value, err)
		})
	})
}

// recordingSource implements export.Source on behalf of a request's caller.
type recordingSource struct{ request *request }

func (s recordingSource) Search(query recording.Query) (recording.Page, error) {
	entry := directory.AuditEntry{Action: "recording.search", Target: query.Group, Detail: encodeRecordingQuery(query).Encode()}
	return awaitAudited(s.request, entry, func(service *recording.Service, done func(recording.Page, error)) {
		service.Search(query, done)
	})
}

func (s recordingSource) Fetch(group string, token uint64) (recording.Recording, error) {
	entry := directory.AuditEntry{Action: "recording.fetch", Target: group, Detail: fmt.Sprint("token ", token)}
	return awaitAudited(s.request, entry, func(service *recording.Service, done func(recording.Recording, error)) {
		service.Fetch(group, token, done)
	})
}

func parseRecordingQuery(r *request) (query recording.Query, _ error) {
	parseTime := func(text string) (time.Time, error) { return time.Parse(time.RFC3339, text) }
	parameters := r.URL.Query()
	for name := range parameters {
		// A misspelled filter would otherwise select everything.
		if !map[string]bool{"group": true, "talker": true, "from": true, "to": true, "limit": true, "cursor": true}[name] {
			return query, httpapi.NewError(http.StatusBadRequest, "query parameter %.40q is unknown", name)
		}
	}
	var fromErr, toErr, limitErr error
	query.Group, query.Talker, query.Cursor = parameters.Get("group"), parameters.Get("talker"), parameters.Get("cursor")
	query.From, fromErr = parseParameter(r, "from", parseTime)
	query.To, toErr = parseParameter(r, "to", parseTime)
	query.Limit, limitErr = parseParameter(r, "limit", strconv.Atoi)
	return query, cmp.Or(fromErr, toErr, limitErr)
}

func encodeRecordingQuery(query recording.Query) url.Values {
	parameters := url.Values{}
	for name, value := range map[string]string{"group": query.Group, "talker": query.Talker, "cursor": query.Cursor} {
		if value != "" {
			parameters.Set(name, value)
		}
	}
	for name, value := range map[string]time.Time{"from": query.From, "to": query.To} {
		if !value.IsZero() {
			parameters.Set(name, value.UTC().Format(time.RFC3339Nano))
		}
	}
	if query.Limit != 0 {
		parameters.Set("limit", strconv.Itoa(query.Limit))
	}
	return parameters
}

// exportRecordings streams a ZIP archive. After an error it lacks its central directory, so it does not open.
func exportRecordings(r *request) (any, error) {
	query, err := parseRecordingQuery(r)
	if err != nil {
		return nil, err
	}
	selection, err := export.Select(recordingSource{r}, query)
	return attachment{"recordings.zip", "application/zip", func(writer io.Writer) error {
		// The transfer may outlast the request's timeout. It ends at the first write after the caller has gone.
		r.Request = r.WithContext(context.WithoutCancel(r.Context()))
		archive := zip.NewWriter(writer)
		_, err := selection.Write(recordingSource{r}, func(name string, data []byte) error {
			_ = http.NewResponseController(r.writer).SetWriteDeadline(time.Now().Add(httpapi.RequestTimeout))
			file, err := archive.CreateHeader(&zip.FileHeader{Name: name, Modified: time.Now()})
			if err == nil {
				_, err = file.Write(data)
			}
			return err
		})
		if err != nil {
			return err
		}
		return archive.Close()
	}}, err
}

// SearchRecordings returns one page of recordings, newest first.
func (c *Client) SearchRecordings(ctx context.Context, query recording.Query) (recording.Page, error) {
	path := recordingsPath
	if parameters := encodeRecordingQuery(query); len(parameters) > 0 {
		path += "?" + parameters.Encode()
	}
	return callForResult[recording.Page](ctx, c, http.MethodGet, path, nil)
}

// FetchRecording returns a recording with its frames.
func (c *Client) FetchRecording(ctx context.Context, group string, token uint64) (recording.Recording, error) {
	return callForResult[recording.Recording](ctx, c, http.MethodGet, formatBurstPath(group, token), nil)
}

// FetchDelivery returns whether handset heard a burst, or why not.
func (c *Client) FetchDelivery(ctx context.Context, group string, token uint64, handset string) (recording.Delivery, error) {
	path := joinPath(formatBurstPath(group, token)+"/delivery", handset)
	return callForResult[recording.Delivery](ctx, c, http.MethodGet, path, nil)
}

func formatBurstPath(group string, token uint64) string {
	return fmt.Sprintf("%s/recordings/%d", joinPath(groupsPath, group), token)
}
