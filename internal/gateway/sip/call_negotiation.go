package sip

import (
	"bytes"
	"io"
	"mime"
	"mime/multipart"
	"strings"

	"github.com/emiago/sipgo/sip"

	"ringtalk/internal/gateway/sip/media"
)

// negotiateSession returns the 200 response to invite, with an answer or, if invite has no SDP, with an
// offer. After an error the session is unchanged.
func (c *call) negotiateSession(invite *sip.Request) (*sip.Response, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := advanceSequence(&c.nextSequence, invite); err != nil {
		return nil, err
	}
	var description []byte
	origin := c.origin
	origin.Version++
	if body := extractSDP(invite); len(body) == 0 {
		c.createOffer(invite)
		description = c.pendingOffer.BuildOffer(origin)
	} else {
		offer, err := media.ParseOffer(body)
		if err != nil {
			return nil, statusError{sip.StatusNotAcceptableHere, err}
		}
		c.applySession(offer, invite)
		description = offer.BuildAnswer(origin)
	}
	c.origin = origin
	response := sip.NewSDPResponseFromRequest(invite, description)
	response.AppendHeader(c.contact.Clone())
	response.AppendHeader(newAllowHeader())
	return response, nil
}

// createOffer requires c.mutex.
func (c *call) createOffer(invite *sip.Request) {
	if c.negotiated == nil {
		c.applySession(media.NewFirstOffer(), invite)
	}
	c.pendingOffer, c.pendingSequence = c.negotiated.NewNextOffer(), invite.CSeq().SeqNo
}

// applySession requires c.mutex.
func (c *call) applySession(negotiated *media.Offer, request *sip.Request) {
	c.negotiated, c.pendingOffer = negotiated, nil
	c.bridge.setSession(negotiated.Session, getSourceAddress(request))
}

// acceptAnswer applies the answer to the gateway's offer. An ACK cannot be rejected, so an unusable
// answer ends the call. Some phones send none when they only refresh a session, which then continues.
func (c *call) acceptAnswer(ack *sip.Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	body := extractSDP(ack)
	isAwaited := c.pendingOffer != nil && ack.CSeq().SeqNo == c.pendingSequence
	if !isAwaited || len(body) == 0 && c.negotiated.AudioAddress.IsValid() {
		return
	}
	if answer, err := c.pendingOffer.ParseAnswer(body); err != nil {
		// Ending the call before the dialog has read the ACK would prevent the BYE.
		_ = c.dialog.ReadAck(ack, nil)
		c.end(err)
	} else {
		c.applySession(answer, ack)
	}
}

// extractSDP returns the body of request, or the SDP part of a multipart body (RFC 5621).
func extractSDP(request *sip.Request) []byte {
	var contentType string
	if header := request.ContentType(); header != nil {
		contentType = header.Value()
	}
	mediaType, parameters, _ := mime.ParseMediaType(contentType)
	if !strings.HasPrefix(mediaType, "multipart/") {
		return bytes.TrimSpace(request.Body())
	}
	parts := multipart.NewReader(bytes.NewReader(request.Body()), parameters["boundary"])
	for part, err := parts.NextPart(); err == nil; part, err = parts.NextPart() {
		if partType, _, _ := mime.ParseMediaType(part.Header.Get("Content-Type")); partType == "application/sdp" {
			body, _ := io.ReadAll(part) // A missing final boundary does not invalidate the part.
			return body
		}
	}
	return nil
}
