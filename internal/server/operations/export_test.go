package operations

// RemoveServerStatusMethod makes the server answer as one of protocol version 2 does.
func (s *Service) RemoveServerStatusMethod() { delete(s.handlers, string(serverStatusMethod)) }
