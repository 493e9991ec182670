package deployment

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"
)

const rotationFileName = "rotation.yaml"

// rotationStep describes the latest step of a rotation of the CA key. It is stored before the CA changes.
type rotationStep struct {
	// PreviousAuthority is the digest of the CA before the step. It is empty once all files of the step are written.
	PreviousAuthority string `yaml:"previous_authority,omitempty"`
	// StartedAt is not later than the certificates of the step.
	StartedAt time.Time `yaml:"started_at"`
}

// RunRotationStep advances the CA and calls writeFiles. If that has not succeeded in the previous call, it only calls
// writeFiles again, so that no step is skipped. checkPrevious receives the start of the rotation's previous step, if it
// has one, and may refuse the next.
func (d *Deployment) RunRotationStep(checkPrevious func(startedAt time.Time) error, writeFiles func(isResumed bool) error) error {
	path, digest := filepath.Join(d.Directory, rotationFileName), fmt.Sprintf("%x", sha256.Sum256(d.Authority.Marshal()))
	var step rotationStep
	if err := readYAML(path, &step); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	isResumed := step.PreviousAuthority != "" && step.PreviousAuthority != digest
	if !isResumed {
		if step.PreviousAuthority == "" && len(d.Authority.PublicKeys()) > 1 {
			if err := checkPrevious(step.StartedAt); err != nil {
				return err
			}
		}
		step = rotationStep{PreviousAuthority: digest, StartedAt: time.Now().UTC().Truncate(time.Second)}
		if err := writeYAML(path, step); err != nil {
			return err
		}
		if err := d.AdvanceRotation(); err != nil {
			return err
		}
	}
	if err := writeFiles(isResumed); err != nil {
		return fmt.Errorf("the step is incomplete; repeat the command to finish it: %w", err)
	}
	return writeYAML(path, rotationStep{StartedAt: step.StartedAt})
}
