package archive

// ReadOutages returns the Outages of the latest write with ActionSetOutages.
func (a *Archive) ReadOutages() ([]byte, error) { return a.volume.Get([]byte{outagePrefix}) }
