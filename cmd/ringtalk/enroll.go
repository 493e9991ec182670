package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"ringtalk/client"
)

func init() {
	enrollFlags := &connectionFlags{}
	enrollCommand := enrollFlags.completeCommand(
		cobra.Command{Use: "enroll CODE FILE", Short: "Exchange an enrollment code for a credentials file", Args: cobra.ExactArgs(2)}, enrollHandset)
	renewCommand := newAdminCommand(
		cobra.Command{Use: "renew", Short: "Renew the handset certificate in the credentials file", Args: cobra.NoArgs}, renewCredentials)
	rootCommand.AddCommand(enrollCommand, renewCommand)
}

func enrollHandset(s *adminSession, args []string) error {
	code, path := args[0], args[1]
	// The file is created first, so that a bad path does not use up the code.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create credentials file: %w", err)
	}
	defer file.Close()
	credentials, err := client.Enroll(s.ctx, s.getEnrollmentConfig(), code)
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return saveHandsetCredentials(s, credentials, path)
}

func renewCredentials(s *adminSession, _ []string) error {
	credentials, err := client.Renew(s.ctx, s.getEnrollmentConfig(), (*client.Credentials)(s.config.Credentials))
	if err != nil {
		return err
	}
	return saveHandsetCredentials(s, credentials, s.command.Flag("credentials").Value.String())
}

func (s *adminSession) getEnrollmentConfig() client.EnrollmentConfig {
	return client.EnrollmentConfig{URLs: s.config.URLs, HTTPClient: s.config.HTTPClient}
}

func saveHandsetCredentials(s *adminSession, credentials *client.Credentials, path string) error {
	if err := credentials.Save(path); err != nil {
		return err
	}
	expiresAt := credentials.ExpiresAt.Format(time.RFC3339)
	result := map[string]string{"handset": credentials.Name, "role": credentials.Role.String(), "expires_at": expiresAt, "file": path}
	return s.printResult(result, func(w io.Writer) {
		fmt.Fprintf(w, "wrote %s: handset %q, role %s, valid until %s\n", path, credentials.Name, credentials.Role, expiresAt)
	})
}
