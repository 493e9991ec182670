package history

// DelayCounts is a sparse histogram of frames. Each element is a delay from capture to playout, rounded up to
// milliseconds, and the number of frames that had it.
type DelayCounts [][2]uint32

// Add counts frameCount frames with a delay of milliseconds.
func (d *DelayCounts) Add(milliseconds, frameCount uint32) {
	// Consecutive frames have similar delays, so the search starts at the latest element.
	for index := len(*d) - 1; index >= 0; index-- {
		if element := &(*d)[index]; element[0] == milliseconds {
			element[1] += frameCount
			return
		}
	}
	*d = append(*d, [2]uint32{milliseconds, frameCount})
}
