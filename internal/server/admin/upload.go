package admin

import (
	"fmt"
	"net/http"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/network/httpapi"
)

func (h *Handler) addUploadRoutes() {
	limit := requestLimit{h.adminLimit.slots, httpapi.MaxBodySize}
	h.routeWithLimit("POST "+httpapi.UploadsPath, identity.RoleDispatcher, limit, func(r *request) (any, error) {
		return await(r, func(done func(httpapi.UploadPart, error)) {
			done(h.config.Node.Uploads.StorePart(r.body))
		})
	})
}

// assembleUpload replaces the body of a request with httpapi.UploadHeader by the parts that it lists.
func (r *request) assembleUpload(maxSize int64) error {
	if r.Header.Get(httpapi.UploadHeader) == "" {
		return nil
	}
	var parts []httpapi.UploadPart
	if err := r.decodeBody(&parts); err != nil {
		return err
	}
	r.body = nil
	for index, part := range parts {
		data, err := await(r, func(done func([]byte, error)) { r.handler.config.Node.Uploads.TakePart(part, done) })
		if err != nil {
			// The cause is not wrapped, because a refusal would keep the client from repeating the upload.
			return fmt.Errorf("part %d of the request body: %s", index, err.Error())
		}
		if r.body = append(r.body, data...); int64(len(r.body)) > maxSize {
			return httpapi.NewError(http.StatusRequestEntityTooLarge, "request body exceeds %d bytes", maxSize)
		}
		r.restartTimeout()
	}
	return nil
}
