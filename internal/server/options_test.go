package server

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/format/allcodecs"
)

const secretMarker = "0123456789abcdef"

var allCapabilities = []string{node.CapabilityProxy, node.CapabilityCoordinate, node.CapabilityQuery}

// parseOptions validates a command line as a server does before it opens any socket.
func parseOptions(capability string, arguments ...string) (*options, error) {
	parsed := &options{node: node.Config{
		Role: capability, Capabilities: []string{capability}, Generation: 2, Codecs: allcodecs.NewSet(),
	}}
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	parsed.addFlags(flags)
	if err := flags.Parse(
		append([]string{"--id=test", "--s3-bucket=test", "--cache-dir=unused"}, arguments...),
	); err != nil {
		return nil, err
	}
	return parsed, parsed.resolveOptions(flags)
}

func setTokens(t *testing.T, kinds ...string) {
	for _, kind := range kinds {
		t.Setenv("SEGUE_"+kind+"_TOKEN", kind+secretMarker)
	}
}

func TestEveryListenerDefaultsToLoopback(t *testing.T) {
	parsed, err := parseOptions(node.CapabilityProxy)
	require.NoError(t, err)
	require.Empty(t, parsed.listExposedListeners())
	require.Empty(t, parsed.pprofAddress)
}

func TestANonLoopbackListenerNeedsAuthenticationOrInsecure(t *testing.T) {
	for _, flag := range []string{"--listen", "--http-listen", "--public-listen"} {
		for _, address := range []string{"0.0.0.0:1", ":1", "[::]:1", "192.0.2.1:1", "node.example:1", ""} {
			t.Run(flag+"="+address, func(t *testing.T) {
				arguments := []string{flag, address, "--advertise-address=node.example:1"}
				_, err := parseOptions(node.CapabilityProxy, arguments...)
				require.ErrorContains(t, err, flag+` "`+address+`" is not a loopback address`)
				_, err = parseOptions(node.CapabilityProxy, append(arguments, "--insecure")...)
				require.NoError(t, err)
				setTokens(t, "NODE", "APPLICATION", "OPERATOR")
				_, err = parseOptions(node.CapabilityProxy, arguments...)
				require.NoError(t, err)
			})
		}
	}
}

func TestAnAddressFromAVariableIsAlsoChecked(t *testing.T) {
	t.Setenv("SEGUE_HTTP_LISTEN", "0.0.0.0:1")
	_, err := parseOptions(node.CapabilityQuery)
	require.ErrorContains(t, err, "is not a loopback address")
}

func TestPprofStaysOnLoopbackWithTokensAndInsecure(t *testing.T) {
	setTokens(t, "NODE")
	_, err := parseOptions(node.CapabilityQuery, "--insecure", "--pprof-listen=0.0.0.0:1")
	require.ErrorContains(t, err, "--pprof-listen")
}

func TestAProxyNeedsAllThreeKindsOfToken(t *testing.T) {
	for _, kinds := range [][]string{{"NODE"}, {"APPLICATION"}, {"APPLICATION", "OPERATOR"}, {"NODE", "OPERATOR"}} {
		t.Run(strings.Join(kinds, ","), func(t *testing.T) {
			setTokens(t, kinds...)
			_, err := parseOptions(node.CapabilityProxy)
			require.ErrorContains(t, err, "a proxy needs all of")
		})
	}
}

func TestRefusedOptionsDoNotRepeatASecret(t *testing.T) {
	setTokens(t, "NODE", "APPLICATION", "OPERATOR")
	t.Setenv("SEGUE_S3_SECRET_KEY", secretMarker)
	notPEM := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(notPEM, []byte(secretMarker), 0o600))
	for message, arguments := range map[string][]string{
		"--s3-endpoint must not":     {"--s3-endpoint=https://user:" + secretMarker + "@store.example"},
		"--etcd must not":            {"--etcd=https://user:" + secretMarker + "@etcd.example"},
		"--node-token-file: read":    {"--node-token-file=" + secretMarker},
		"unknown flag: --token":      {"--token=" + secretMarker},
		"TLS of the public port":     {"--public-tls-cert=" + notPEM, "--public-tls-key=" + notPEM},
		"read the key file":          {"--http-tls-cert=" + notPEM, "--http-tls-key=" + secretMarker},
		"the CA file is required":    {"--node-tls-cert=" + notPEM, "--node-tls-key=" + notPEM},
		"holds no PEM certificate":   {"--s3-tls-ca=" + notPEM},
		"a certificate file and a k": {"--etcd-tls-cert=" + notPEM},
		"pass --advertise-address":   {"--listen=0.0.0.0:1"},
	} {
		_, err := parseOptions(node.CapabilityProxy, arguments...)
		require.ErrorContains(t, err, message)
		require.NotContains(t, err.Error(), secretMarker)
	}
}

func TestHelpShowsNoSecret(t *testing.T) {
	setTokens(t, "NODE", "APPLICATION", "OPERATOR")
	t.Setenv("SEGUE_S3_SECRET_KEY", secretMarker)
	command := newRoleCommand(Binary{}, standaloneRole, allCapabilities, &logQueue{output: io.Discard})
	var output bytes.Buffer
	command.SetOut(&output)
	command.SetArgs([]string{"--s3-secret-key", secretMarker, "--help"})
	require.NoError(t, command.Execute())
	require.Contains(t, output.String(), "--operator-token-file")
	require.NotContains(t, output.String(), secretMarker)
}

func TestInitialGenerationMustBeWritable(t *testing.T) {
	for generation, isValid := range map[string]bool{"1": true, "2": true, "3": false} {
		_, err := parseOptions(node.CapabilityQuery, "--initial-generation="+generation)
		require.Equal(t, isValid, err == nil, "generation %s: %v", generation, err)
	}
}

func TestMaxGenerationMustHaveTheRolesOfTheBinary(t *testing.T) {
	for generation, isValid := range map[string]bool{"0": false, "1": false, "2": true, "3": false} {
		_, err := parseOptions(node.CapabilityQuery, "--max-generation="+generation)
		require.Equal(t, isValid, err == nil, "generation %s: %v", generation, err)
	}
}
