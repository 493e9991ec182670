package client

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/network/httpapi"
)

// Without RenewalConfig.Save, renewed credentials replace the file at Credentials.Path. If there is none, or
// it is read-only, the certificate goes to a file in the state directory. That file has no private key: it is
// the handset's signature, followed by certificateFileVersion and an httpapi.CertificateResponse as JSON.
const certificateFileVersion = 1

func getCertificatePath(credentials *Credentials) string {
	directory := filepath.Dir(string(getDefaultAlarmFile(credentials)))
	return filepath.Join(directory, fmt.Sprintf("%s-%s.certificate", credentials.OverlayID, credentials.ID))
}

func saveRenewed(renewed *Credentials, credentialsPath string) error {
	// The file may since have been given another handset's key.
	stored, err := LoadCredentials(credentialsPath)
	if err == nil && stored.PublicKey == renewed.PublicKey && renewed.Save(credentialsPath) == nil {
		return nil
	}
	path := getCertificatePath(renewed)
	if err := createStateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	response := httpapi.CertificateResponse{
		Certificate: renewed.Certificate.Marshal(), AuthorityKeys: renewed.AuthorityKeys,
	}
	encoded, _ := json.Marshal(response) // No field can fail.
	signed := append([]byte{certificateFileVersion}, encoded...)
	return identity.WriteSecretFile(path, append(renewed.convert().Sign(signed), signed...))
}

// loadRenewed returns configured, or its key with a later certificate from the state directory.
func loadRenewed(configured *Credentials) *Credentials {
	content, err := os.ReadFile(getCertificatePath(configured))
	if err != nil || len(content) <= ed25519.SignatureSize {
		return configured
	}
	signature, signed := content[:ed25519.SignatureSize], content[ed25519.SignatureSize:]
	if signed[0] != certificateFileVersion || !configured.VerifySignature(signed, signature) {
		return configured
	}
	renewed, err := decodeRenewed(signed[1:], configured)
	if err != nil || !renewed.IssuedAt.After(configured.IssuedAt) {
		return configured
	}
	return renewed
}

func decodeRenewed(encoded []byte, current *Credentials) (*Credentials, error) {
	var response httpapi.CertificateResponse
	if err := json.Unmarshal(encoded, &response); err != nil {
		return nil, fmt.Errorf("decode the renewed certificate: %w", err)
	}
	return combineCredentials(response, current.PrivateKey)
}
