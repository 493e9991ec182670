package sip

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"strings"

	"github.com/emiago/sipgo/sip"

	"ringtalk/internal/gateway/sip/media"
	"ringtalk/internal/gateway/sip/signaling"
)

var (
	errOfferPending = errors.New("the gateway's offer has no answer yet")
	errPlainSIP     = errors.New("the gateway requires TLS")
	errPlainRTP     = errors.New("the gateway requires SRTP with an a=crypto attribute")
)

// negotiateSession returns the 200 response to an INVITE or UPDATE. That has an answer or, for an INVITE without SDP,
// an offer. After an error the session is unchanged.
func (c *call) negotiateSession(request *signaling.Request) (*sip.Response, error) {
	if err := errors.Join(checkExtensions(request), advanceSequence(&c.nextSequence, request)); err != nil {
		return nil, err
	}
	if c.gateway.config.requiresEncryption() && !request.IsEncrypted() {
		return nil, statusError{sip.StatusForbidden, errPlainSIP}
	}
	body, err := extractSDP(request.Request)
	if err != nil {
		return nil, statusError{sip.StatusUnsupportedMediaType, err}
	}
	response := request.BuildResponse(sip.StatusOK, c.dialog.BuildContact(), newAllowHeader())
	switch {
	case len(body) == 0 && !request.IsInvite():
		return response, nil
	case c.pendingOffer != nil: // RFC 3311, section 5.2, and RFC 6337, section 4.3.
		return nil, statusError{sip.StatusRequestPending, errOfferPending}
	case len(body) == 0:
		c.createOffer(request)
		c.updateDescription(c.pendingOffer.BuildOffer)
	default:
		offer, err := media.ParseOffer(body)
		if err == nil {
			err = c.enforceEncryption(offer)
		}
		if err != nil {
			return nil, statusError{sip.StatusNotAcceptableHere, err}
		}
		if c.negotiated != nil {
			offer.KeepKey(c.negotiated.Session)
		}
		c.applySession(offer, request)
		c.updateDescription(offer.BuildAnswer)
	}
	response.AppendHeader(sip.NewHeader("Content-Type", sdpContentType))
	response.SetBody(c.description)
	return response, nil
}

// enforceEncryption applies tls.required to the caller's offer or answer.
func (c *call) enforceEncryption(description *media.Offer) error {
	if !c.gateway.config.requiresEncryption() {
		return nil
	} else if !description.IsEncrypted() {
		return errPlainRTP
	}
	description.DeclineFloorControl()
	return nil
}

// updateDescription increases the version only with a change, so that a session refresh restarts no phone's audio
// (RFC 3264, section 8).
func (c *call) updateDescription(build func(media.Origin) []byte) {
	if !bytes.Equal(build(c.origin), c.description) {
		c.origin.Version++
		c.description = build(c.origin)
	}
}

func (c *call) createOffer(invite *signaling.Request) {
	if c.negotiated == nil {
		first := media.NewFirstOffer()
		if invite.IsEncrypted() {
			first.OfferEncryption(c.gateway.config.requiresEncryption())
		}
		c.applySession(first, invite)
	}
	c.pendingOffer, c.pendingSequence = c.negotiated.NewNextOffer(), invite.CSeq().SeqNo
	c.pendingOffer.AcceptOfferedEncodings()
	c.applySession(c.pendingOffer, invite)
}

func (c *call) applySession(negotiated *media.Offer, request *signaling.Request) {
	if c.negotiated != nil {
		negotiated.KeepEncodings(c.negotiated.Session)
	}
	c.negotiated = negotiated
	c.bridge.setSession(negotiated.Session, request.Source.Addr())
}

// acceptAnswer applies the answer to the gateway's offer. An ACK cannot be rejected, so an unusable
// answer ends the call. Some phones send none when they only refresh a session, which then continues.
func (c *call) acceptAnswer(ack *signaling.Request) {
	offer := c.pendingOffer
	if offer == nil || ack.CSeq().SeqNo != c.pendingSequence {
		return
	}
	c.pendingOffer = nil
	body, _ := extractSDP(ack.Request)
	if len(body) == 0 && c.negotiated.AudioAddress.IsValid() {
		return
	}
	answer, err := offer.ParseAnswer(body)
	if err == nil {
		err = c.enforceEncryption(answer)
	}
	if err != nil {
		c.end(err)
	} else {
		c.applySession(answer, ack)
	}
}

// extractSDP returns the body of request, or the SDP part of a multipart body (RFC 5621). A body of another type is
// an error unless it is optional (RFC 3261, section 20.11).
func extractSDP(request *sip.Request) ([]byte, error) {
	body, contentType := bytes.TrimSpace(request.Body()), request.ContentType()
	if len(body) == 0 || contentType == nil {
		return body, nil
	}
	mediaType, parameters, _ := mime.ParseMediaType(contentType.Value())
	switch disposition := request.GetHeader("Content-Disposition"); {
	case mediaType == sdpContentType:
		return body, nil
	case strings.HasPrefix(mediaType, "multipart/"):
		return findSDPPart(request.Body(), parameters["boundary"]), nil
	case disposition != nil && strings.Contains(strings.ToLower(disposition.Value()), "handling=optional"):
		return nil, nil
	default:
		return nil, fmt.Errorf("the body has the type %q, expected %s", contentType.Value(), sdpContentType)
	}
}

func findSDPPart(body []byte, boundary string) []byte {
	parts := multipart.NewReader(bytes.NewReader(body), boundary)
	for part, err := parts.NextPart(); err == nil; part, err = parts.NextPart() {
		if partType, _, _ := mime.ParseMediaType(part.Header.Get("Content-Type")); partType == sdpContentType {
			content, _ := io.ReadAll(part) // A missing final boundary does not invalidate the part.
			return content
		}
	}
	return nil
}
