// Package nats measures nats-server: core publish and subscribe over TLS, one subject per group.
package nats

import (
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"time"

	"github.com/nats-io/nats.go"

	"ringtalk/benchmarks/peers/harness"
)

const connectTimeout = 30 * time.Second

// PrepareProgram builds the version of nats-server that go.mod names.
func PrepareProgram(ctx context.Context, _ string) (program harness.Program, err error) {
	if program.Path, err = harness.RunCommand(ctx, "go", "tool", "-n", "nats-server"); err != nil {
		return program, err
	}
	program.Version, err = harness.RunCommand(ctx, program.Path, "--version")
	return program, err
}

// Deploy is the harness.DeployFunc of nats-server.
func Deploy(ctx context.Context, scenario *harness.Scenario, deployment *harness.Deployment) error {
	address, err := deployment.ReserveAddress()
	if err != nil {
		return err
	}
	certificatePath, tlsConfig, err := scenario.WriteCertificate()
	if err != nil {
		return err
	}
	command := exec.Command(scenario.Executable, "--addr", address.Addr().String(),
		"--port", strconv.Itoa(int(address.Port())),
		"--tls", "--tlscert", certificatePath, "--tlskey", certificatePath)
	if err := deployment.StartServer(ctx, scenario, command, address); err != nil {
		return err
	}
	connections := make([]*nats.Conn, len(scenario.Clients))
	deployment.SendFrame = scenario.Packetize(func(talkerIndex int, frames []byte) error {
		return connections[talkerIndex].Publish(formatSubject(scenario.Clients[talkerIndex]), frames)
	})
	return scenario.ForEachClient(ctx, func(client *harness.Client) error {
		connection, err := nats.Connect("tls://"+address.String(), nats.Secure(tlsConfig), nats.NoEcho(),
			nats.NoReconnect(), nats.Timeout(connectTimeout), nats.SetCustomDialer(client.NewTCPDialer()))
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, connection.Close)
		connections[client.Index] = connection
		_, err = connection.Subscribe(formatSubject(client), func(message *nats.Msg) {
			client.RecordFrames(message.Data)
		})
		if err != nil {
			return err
		}
		return connection.FlushTimeout(connectTimeout)
	})
}

func formatSubject(client *harness.Client) string { return fmt.Sprintf("g%d", client.GroupIndex) }
