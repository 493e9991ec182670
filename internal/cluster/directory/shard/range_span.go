package shard

import "ringtalk/internal/base/wire"

// maxPageCount is how many pages a listing has, unless there are fewer ranges.
const maxPageCount = 64

// RangeSpan is the ranges from first up to, and without, end.
type RangeSpan struct{ First, End wire.RangeID }

// ListRanges returns the ranges of s in ascending order.
func (s RangeSpan) ListRanges() (rangeIDs []wire.RangeID) {
	for rangeID := s.First; rangeID < s.End; rangeID++ {
		rangeIDs = append(rangeIDs, rangeID)
	}
	return rangeIDs
}

// CountPages returns the number of pages of a listing.
func (c *Client) CountPages() int { return min(c.Overlay.RangeCount(), maxPageCount) }

// GetPageSpan returns the ranges of the page with index, counted from 0.
func (c *Client) GetPageSpan(index int) RangeSpan {
	getStart := func(index int) wire.RangeID { return wire.RangeID(index * c.Overlay.RangeCount() / c.CountPages()) }
	return RangeSpan{getStart(index), getStart(index + 1)}
}
