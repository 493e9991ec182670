package operations

// RemoveServerStatusMethod makes the server answer as one of protocol version 2 does.
func (s *Service) RemoveServerStatusMethod() { delete(s.handlers, string(serverStatusMethod)) }

// RemoveAuditArrivalMethod makes s refuse auditArrivalMethod, as a release before protocol version 3 does.
func (s *Service) RemoveAuditArrivalMethod() { delete(s.handlers, string(auditArrivalMethod)) }
