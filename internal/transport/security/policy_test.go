package security_test

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/certificates"
	"github.com/segue-db/segue/internal/dev/fuzztest"
	"github.com/segue-db/segue/internal/transport/security"
)

const (
	applicationToken = "application-0123456789"
	loginToken       = "shop:password-0123456789"
	operatorToken    = "operator-0123456789"
	nodeToken        = "node-token-0123456789"
)

func newPolicy(t testing.TB) *security.Policy {
	policy, err := security.NewPolicy(security.Config{
		ApplicationTokens: []string{
			applicationToken,
			loginToken,
		},
		OperatorTokens: []string{operatorToken},
		NodeTokens:     []string{nodeToken},
	})
	require.NoError(t, err)
	return policy
}

func TestEachTokenGrantsOnlyItsAccessInEveryHeaderForm(t *testing.T) {
	policy := newPolicy(t)
	invalid, denied := security.ErrUnauthenticated, security.ErrPermissionDenied
	// The expected results are for application, operator and node access.
	for credential, expected := range map[string][3]error{
		applicationToken:           {nil, denied, invalid},
		"root:" + applicationToken: {nil, denied, invalid},
		loginToken:                 {nil, denied, invalid},
		operatorToken:              {nil, nil, invalid},
		":" + operatorToken:        {nil, nil, invalid},
		nodeToken:                  {invalid, invalid, nil},
		"":                         {invalid, invalid, invalid},
		":":                        {invalid, invalid, invalid},
		"root:password-0123456789": {invalid, invalid, invalid},
		operatorToken[1:]:          {invalid, invalid, invalid},
		operatorToken + "0":        {invalid, invalid, invalid},
		operatorToken + ":x":       {invalid, invalid, invalid},
		strings.Repeat("x", 4096):  {invalid, invalid, invalid},
	} {
		encoded := security.EncodeToken(credential)
		for _, header := range []string{encoded, "Basic " + encoded, "Bearer " + credential, "bearer " + credential} {
			for index, required := range []security.Access{security.AccessApplication, security.AccessOperator, security.AccessNode} {
				require.Equal(
					t,
					expected[index],
					policy.Authorize(header, required),
					"header %q, access %d",
					header,
					required,
				)
			}
		}
	}
	require.Equal(t, invalid, policy.Authorize("Digest "+security.EncodeToken(operatorToken), security.AccessOperator))
}

func TestPolicyWithoutTokensAllowsEveryCall(t *testing.T) {
	empty, err := security.NewPolicy(security.Config{})
	require.NoError(t, err)
	for _, policy := range []*security.Policy{nil, empty} {
		require.NoError(t, policy.Authorize("", security.AccessOperator))
		require.NoError(t, policy.AuthorizePublicCall("/segue.Admin/Repair", ""))
		require.Empty(t, policy.GetNodeDialOptions())
	}
}

func TestUnsafeTokensAreRefusedWithoutRepeatingThem(t *testing.T) {
	nodeTokens := []string{nodeToken}
	for message, config := range map[string]security.Config{
		"length is outside":    {NodeTokens: []string{"0123456789"}},
		"not printable":        {NodeTokens: []string{"0123456789\x010123456789"}},
		"without a node token": {ApplicationTokens: []string{applicationToken}},
		"node token 1 is also": {OperatorTokens: nodeTokens, NodeTokens: nodeTokens},
		"operator token 1 is":  {ApplicationTokens: []string{"shop:" + operatorToken}, OperatorTokens: []string{operatorToken}, NodeTokens: nodeTokens},
	} {
		_, err := security.NewPolicy(config)
		require.ErrorContains(t, err, message)
		require.NotContains(t, err.Error(), "0123456789")
	}
}

func TestLoadTokensPrefersTheFileAndRefusesAnEmptySource(t *testing.T) {
	const variable = "SEGUE_TEST_TOKEN"
	tokens, err := security.LoadTokens("", variable)
	require.NoError(t, err)
	require.Nil(t, tokens)
	t.Setenv(variable, "")
	_, err = security.LoadTokens("", variable)
	require.ErrorContains(t, err, variable+" is empty")

	t.Setenv(variable, nodeToken)
	path := filepath.Join(t.TempDir(), "tokens")
	require.NoError(t, os.WriteFile(path, []byte(applicationToken+"\r\n"+loginToken+"\n"), 0o600))
	tokens, err = security.LoadTokens(path, variable)
	require.NoError(t, err)
	require.Equal(t, []string{applicationToken, loginToken}, tokens)
	_, err = security.LoadTokens(operatorToken, variable)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NotContains(t, err.Error(), operatorToken)
}

func TestIsLoopbackAddress(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "127.8.8.8:1", "[::1]:19530", "localhost:19530"} {
		require.True(t, security.IsLoopbackAddress(address), address)
	}
	for _, address := range []string{"", ":19530", "0.0.0.0:1", "[::]:1", "192.0.2.1:1", "localhost.example:1", "127.0.0.1"} {
		require.False(t, security.IsLoopbackAddress(address), address)
	}
}

// runHandshake returns the server's result of a handshake on loopback.
func runHandshake(t *testing.T, server *tls.Config, files security.TLSFiles) error {
	files.ServerName = "localhost"
	client, err := files.LoadClientConfig()
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientConnection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientConnection.Close()
	go func() { _ = tls.Client(clientConnection, client).Handshake() }()
	serverConnection, err := listener.Accept()
	require.NoError(t, err)
	defer serverConnection.Close()
	return tls.Server(serverConnection, server).Handshake()
}

func TestMutualTLSNeedsACertificateOfTheAuthority(t *testing.T) {
	files, err := certificates.Generate(t.TempDir())
	require.NoError(t, err)
	foreign, err := certificates.Generate(t.TempDir())
	require.NoError(t, err)
	server, err := files.LoadServerConfig()
	require.NoError(t, err)
	require.NoError(t, runHandshake(t, server, files))
	require.Error(t, runHandshake(t, server, security.TLSFiles{CAFile: files.CAFile}))
	foreign.CAFile = files.CAFile
	require.Error(t, runHandshake(t, server, foreign))
}

func TestARenewedCertificateIsServedWithoutARestart(t *testing.T) {
	directory := t.TempDir()
	files, err := certificates.Generate(directory)
	require.NoError(t, err)
	server, err := security.TLSFiles{CertificateFile: files.CertificateFile, KeyFile: files.KeyFile}.LoadServerConfig()
	require.NoError(t, err)
	_, err = certificates.Generate(directory)
	require.NoError(t, err)
	require.NoError(t, runHandshake(t, server, security.TLSFiles{CAFile: files.CAFile}))
	require.NoError(t, os.Remove(files.KeyFile))
	require.NoError(
		t,
		runHandshake(t, server, security.TLSFiles{CAFile: files.CAFile}),
		"the last valid pair stays in use",
	)
}

func FuzzAuthorize(f *testing.F) {
	policy := newPolicy(f)
	f.Add("Basic " + security.EncodeToken("root:"+applicationToken))
	f.Add("Bearer " + loginToken)
	f.Add(strings.Repeat("A", 512))
	f.Fuzz(func(t *testing.T, header string) {
		fuzztest.LimitAllocation(t, len(header))
		if !strings.Contains(header, nodeToken) {
			require.Error(t, policy.Authorize(header, security.AccessNode))
		}
	})
}

func BenchmarkAuthorize(b *testing.B) {
	policy, header := newPolicy(b), security.EncodeToken(applicationToken)
	b.ReportAllocs()
	for b.Loop() {
		if policy.Authorize(header, security.AccessApplication) != nil {
			b.Fatal("the token was refused")
		}
	}
}
