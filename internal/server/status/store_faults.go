package status

// StoreNames are the keys of Server.StoreFaults.
var StoreNames = []string{"ranges", "alarms", "audit", "recordings"}

// ListStoreFaults returns the reason for each store that takes no writes.
func (s *Service) ListStoreFaults() map[string]string {
	faults := map[string]string{}
	for index, fault := range []error{s.Host.StoreFault(), s.Alarms.StoreFault(), s.Audit.StoreFault()} {
		if fault != nil {
			faults[StoreNames[index]] = fault.Error()
		}
	}
	if stats := s.Recordings.Stats(); stats.Fault != "" {
		faults["recordings"] = stats.Fault
	} else if stats.IsDiskFull {
		faults["recordings"] = "the volume has no free space above recording_min_free_mb"
	}
	return faults
}
