package client

import "ringtalk/internal/base/identity"

// Credentials holds a handset's certificate, its private key and the overlay's public key.
type Credentials = identity.Credentials

// LoadCredentials reads the credentials file that enrollment wrote to path.
func LoadCredentials(path string) (*Credentials, error) { return identity.LoadCredentials(path) }

// ParseCredentials parses the content of a credentials file.
func ParseCredentials(content []byte) (*Credentials, error) {
	return identity.ParseCredentials(content)
}
