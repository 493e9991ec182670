package main

import (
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
		cobra.Command{
			Use: "enroll CODE FILE", Short: "Exchange an enrollment code for a credentials file", Args: cobra.ExactArgs(2),
		}, enrollHandset)
	renewCommand := newAdminCommand(
		cobra.Command{
			Use: "renew", Short: "Renew the handset certificate in the credentials file", Args: cobra.NoArgs,
		}, renewCredentials)
	rootCommand.AddCommand(enrollCommand, renewCommand)
}

func enrollHandset(s *adminSession, args []string) error {
	code, path := args[0], args[1]
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("create credentials file %s: file exists", path)
	}
	// The key is stored first, so that neither a bad path nor a lost response uses up the code.
	config := s.getEnrollmentConfig()
	config.PendingKeyFile = path + ".pending"
	credentials, err := client.Enroll(s.ctx, config, code)
	if err == nil {
		err = saveHandsetCredentials(s, credentials, path)
	}
	if err != nil {
		return err
	}
	return os.Remove(config.PendingKeyFile)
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
	result := map[string]string{
		"handset": credentials.Name, "role": credentials.Role.String(), "expires_at": expiresAt, "file": path,
	}
	return s.printResult(result, func(w io.Writer) {
		fmt.Fprintf(w, "wrote %s: handset %q, role %s, valid until %s\n",
			path, credentials.Name, credentials.Role, expiresAt)
	})
}
