package archive

// ReadClockCorrections returns the ClockCorrections of the latest write with ActionSetClockCorrections.
func (a *Archive) ReadClockCorrections() ([]byte, error) { return a.volume.Get([]byte{clockPrefix}) }
