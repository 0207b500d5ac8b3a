package cluster

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/certificates"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/transport/framed"
	"github.com/segue-db/segue/internal/transport/security"
)

const wrongToken = "wrong-token-0123456789"

// startTLSTerminator returns the address of a TLS listener that forwards to a plaintext backend.
func startTLSTerminator(t *testing.T, backendAddress, protocol string, files security.TLSFiles) string {
	config, err := files.LoadServerConfig()
	require.NoError(t, err)
	config.NextProtos = []string{protocol}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	copyAndClose := func(destination, source net.Conn) {
		defer destination.Close()
		_, _ = io.Copy(destination, source)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if backend, err := net.Dial("tcp", backendAddress); err == nil {
				go copyAndClose(backend, client)
				go copyAndClose(client, backend)
			}
		}
	}()
	return listener.Addr().String()
}

// startTLSServices returns a store behind TLS, and an etcd that also requires a client certificate.
func startTLSServices(t *testing.T) localcluster.ExternalServices {
	files, err := certificates.Generate(t.TempDir())
	require.NoError(t, err)
	backends := startServices(t).readState()
	store := backends.ObjectStore
	storeAddress := startTLSTerminator(t, strings.TrimPrefix(store.Endpoint, "http://"), "http/1.1",
		security.TLSFiles{CertificateFile: files.CertificateFile, KeyFile: files.KeyFile})
	return localcluster.ExternalServices{
		Store: localcluster.ObjectStore{
			Endpoint:  "https://" + storeAddress,
			Bucket:    store.Bucket,
			AccessKey: store.AccessKey,
			SecretKey: store.SecretKey,
			CAFile:    files.CAFile,
		},
		Etcd: startTLSTerminator(t, backends.Etcd, "h2", files), EtcdTLS: files,
	}
}

// listMethods returns the full names of the methods of every service whose name starts with prefix.
func listMethods(t *testing.T, prefix string) (names []string) {
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for methodIndex := range service.Methods().Len() {
				if strings.HasPrefix(string(service.FullName()), prefix) {
					names = append(
						names,
						"/"+string(service.FullName())+"/"+string(service.Methods().Get(methodIndex).Name()),
					)
				}
			}
		}
		return true
	})
	require.NotEmpty(t, names)
	return names
}

// secureCluster collects what the servers answer, to search it for secrets.
type secureCluster struct {
	*testCluster
	state     *localcluster.State
	nodeToken string
	responses strings.Builder
}

func (c *secureCluster) requireRefusal(connection *grpc.ClientConn, servicePrefix string, expected codes.Code) {
	c.t.Helper()
	for _, method := range listMethods(c.t, servicePrefix) {
		err := connection.Invoke(c.ctx, method, &emptypb.Empty{}, &emptypb.Empty{})
		require.Equal(c.t, expected, status.Code(err), "%s: %v", method, err)
		c.responses.WriteString(err.Error())
	}
}

func (c *secureCluster) checkPublicPort() {
	dialPublic := func(token string) *grpc.ClientConn {
		return c.dial(c.state.Endpoint, token, security.TLSFiles{CAFile: c.state.CAFile})
	}
	for _, token := range []string{"", wrongToken, "root:" + wrongToken, c.nodeToken} {
		connection := dialPublic(token)
		c.requireRefusal(connection, "milvus.", codes.Unauthenticated)
		c.requireRefusal(connection, "segue.", codes.Unauthenticated)
	}
	c.requireRefusal(dialPublic(c.state.ApplicationToken), "segue.Admin", codes.PermissionDenied)
	c.requireRefusal(c.dial(c.state.Endpoint, c.state.Token, security.TLSFiles{}), "segue.Admin", codes.Unavailable)
	for _, token := range []string{c.state.ApplicationToken, "root:" + c.state.ApplicationToken, c.state.Token} {
		response, err := milvuspb.NewMilvusServiceClient(dialPublic(token)).
			ShowCollections(c.ctx, &milvuspb.ShowCollectionsRequest{})
		require.NoError(c.t, err)
		require.Equal(c.t, []string{"items"}, response.GetCollectionNames())
	}
}

func (c *secureCluster) checkInternalPorts() {
	files := certificates.GetFiles(c.GetSecretsDirectory())
	for _, node := range c.readState().Nodes {
		for _, token := range []string{"", wrongToken, c.state.ApplicationToken, c.state.Token} {
			c.requireRefusal(c.dial(node.Address, token, files), "segue.", codes.Unauthenticated)
		}
		for _, withoutCertificate := range []security.TLSFiles{{}, {CAFile: files.CAFile}} {
			connection := c.dial(node.Address, c.nodeToken, withoutCertificate, c.readIdentity().GetDialOption())
			c.requireRefusal(connection, "segue.Admin", codes.Unavailable)
		}
	}
	connection := c.dial(c.findLeader().Address, c.nodeToken, files, c.readIdentity().GetDialOption())
	_, err := seguepb.NewAdminClient(connection).GetStatus(c.ctx, &seguepb.GetStatusRequest{})
	require.NoError(c.t, err)
}

// checkReadConnections covers the internal port's second protocol, which carries searches.
func (c *secureCluster) checkReadConnections() {
	files := certificates.GetFiles(c.GetSecretsDirectory())
	dialReads := func(tokens []string, files security.TLSFiles) error {
		policy, err := security.NewPolicy(security.Config{NodeTokens: tokens, NodeTLS: files})
		require.NoError(c.t, err)
		dialer := framed.Dialer{Security: policy, Cluster: c.readIdentity()}
		connection, err := dialer.Dial(c.ctx, c.readState().ListRole(localcluster.RoleQuery)[0].Address)
		if err == nil {
			connection.Close()
		}
		return err
	}
	for _, tokens := range [][]string{nil, {wrongToken}, {c.state.ApplicationToken}, {c.state.Token}} {
		require.ErrorIs(c.t, dialReads(tokens, files), framed.ErrRefused)
	}
	require.Error(c.t, dialReads([]string{c.nodeToken}, security.TLSFiles{}))
	require.NoError(c.t, dialReads([]string{c.nodeToken}, files))
}

func (c *testCluster) findLeader() *localcluster.Node {
	cluster, err := c.admin.GetStatus(c.ctx)
	require.NoError(c.t, err)
	for _, listed := range cluster.GetNodes() {
		if listed.GetLeader() {
			node, err := c.GetNode(listed.GetRegistration().GetId())
			require.NoError(c.t, err)
			return node
		}
	}
	require.FailNow(c.t, "no node leads")
	return nil
}

// sendHTTP sends a JSON object with a POST, and token as a bearer token unless it is empty.
func (c *testCluster) sendHTTP(method, url, token string) (statusCode int, body string) {
	tlsConfig, err := c.readState().LoadTLSConfig()
	require.NoError(c.t, err)
	request, err := http.NewRequestWithContext(
		c.ctx,
		method,
		url,
		strings.NewReader(map[string]string{http.MethodPost: "{}"}[method]),
	)
	require.NoError(c.t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := (&http.Transport{TLSClientConfig: tlsConfig, ForceAttemptHTTP2: true, DisableKeepAlives: true}).RoundTrip(
		request,
	)
	require.NoError(c.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(data)
}

func (c *secureCluster) checkHTTPPort() {
	base := "http://" + c.readState().ListRole(localcluster.RoleProxy)[0].HTTPAddress
	for _, call := range []struct {
		method, path, token string
		expected            int
	}{
		{http.MethodGet, "/", "", http.StatusUnauthorized},
		{http.MethodGet, "/status", wrongToken, http.StatusUnauthorized},
		{http.MethodGet, "/status", c.nodeToken, http.StatusUnauthorized},
		{http.MethodGet, "/status", c.state.ApplicationToken, http.StatusForbidden},
		{http.MethodGet, "/status", c.state.Token, http.StatusOK},
		{http.MethodPost, "/status", c.state.Token, http.StatusMethodNotAllowed},
		{http.MethodGet, "/metrics", "", http.StatusOK},
		{http.MethodGet, "/debug/pprof/", c.state.Token, http.StatusNotFound},
	} {
		statusCode, body := c.sendHTTP(call.method, base+call.path, call.token)
		require.Equal(c.t, call.expected, statusCode, "%s %s", call.method, call.path)
		require.Equal(c.t, call.path == "/status" && statusCode == http.StatusOK, strings.Contains(body, "query-1"))
		c.responses.WriteString(body)
	}
}

func (c *secureCluster) checkREST() {
	url := "https://" + c.state.Endpoint + "/v2/vectordb/collections/list"
	for token, expected := range map[string]int{
		"": http.StatusUnauthorized, wrongToken: http.StatusUnauthorized, c.nodeToken: http.StatusUnauthorized,
		c.state.ApplicationToken: http.StatusOK, "root:" + c.state.ApplicationToken: http.StatusOK,
	} {
		statusCode, body := c.sendHTTP(http.MethodPost, url, token)
		require.Equal(c.t, expected, statusCode, body)
		require.Equal(c.t, expected == http.StatusOK, strings.Contains(body, "items"), body)
		c.responses.WriteString(body)
	}
}

func (c *secureCluster) checkOperatorCommand() {
	runCommand := func(arguments ...string) (string, error) {
		output, err := exec.CommandContext(c.ctx, filepath.Join(binDirectory, "seguectl"), append(arguments, "--dir", c.Directory())...).
			CombinedOutput()
		c.responses.Write(output)
		return string(output), err
	}
	for _, arguments := range [][]string{{"status", "--json"}, {"upgrade", "plan"}, {"inspect", "cluster"}} {
		output, err := runCommand(arguments...)
		require.NoError(c.t, err, output)
	}
	output, err := runCommand(
		"upgrade",
		"finalize",
		"--yes",
		"--token-file",
		filepath.Join(c.GetSecretsDirectory(), "application-token"),
	)
	require.Error(c.t, err)
	require.Contains(c.t, output, "needs an operator token")
}

func (c *secureCluster) checkNoSecretWasWritten() {
	logPaths, err := filepath.Glob(c.GetLogPath("*"))
	require.NoError(c.t, err)
	for _, path := range logPaths {
		output, err := os.ReadFile(path)
		require.NoError(c.t, err)
		c.responses.Write(output)
	}
	require.Contains(c.t, c.responses.String(), `"msg":"node started"`)
	for index, secret := range []string{c.state.Token, c.state.ApplicationToken, c.nodeToken, wrongToken, c.state.ObjectStore.SecretKey, "PRIVATE KEY"} {
		require.False(c.t, strings.Contains(c.responses.String(), secret), "secret %d", index)
		require.False(
			c.t,
			strings.Contains(c.responses.String(), security.EncodeToken(secret)),
			"secret %d in base64",
			index,
		)
	}
}

func TestSecureClusterRefusesWrongCredentialsOnBothGenerations(t *testing.T) {
	t.Parallel()
	c := &secureCluster{testCluster: startCluster(t, localcluster.Config{
		Generation: 1,
		Secure:     true,
		External:   startTLSServices(t),
		ServerFlags: map[string][]string{
			localcluster.AllRoles:        {"--log-level=debug"},
			localcluster.RoleCoordinator: {"--gc-grace-period=-1s"},
		},
	})}
	nodeTokens, err := security.LoadTokens(filepath.Join(c.GetSecretsDirectory(), "node-token"), "")
	require.NoError(t, err)
	c.state, c.nodeToken = c.readState(), nodeTokens[0]
	items := c.createCollection("items", 2)
	checkGuards := func() {
		items.writeRows(500)
		items.flush()
		c.checkPublicPort()
		c.checkREST()
		c.checkInternalPorts()
		c.checkReadConnections()
		c.checkHTTPPort()
		c.checkOperatorCommand()
		items.checkRows()
	}
	checkGuards()
	c.upgradeUntil(localcluster.StageFinalized)
	checkGuards()
	c.checkNoSecretWasWritten()
}

func TestANodeWithAWrongTokenGetsNoWorkAndLogsWhy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Secure: true})
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(wrongToken), 0o600))
	require.NoError(t, c.UpdateConfig(func(config *localcluster.Config) {
		config.ServerFlags = map[string][]string{localcluster.RoleQuery: {"--node-token-file", tokenPath}}
	}))
	require.NoError(t, c.KillNode(c.ctx, "query-1"))
	require.NoError(t, c.LaunchNode(c.ctx, "query-1", localcluster.NodeOptions{}))
	c.waitUntil("the node has logged the refusal", func() bool {
		output, err := os.ReadFile(c.GetLogPath("query-1"))
		require.NoError(t, err)
		require.NotContains(t, string(output), wrongToken)
		return strings.Contains(string(output), security.ErrUnauthenticated.Error())
	})
	node, err := c.GetNode("query-1")
	require.NoError(t, err)
	statusCode, _ := c.sendHTTP(http.MethodGet, "http://"+node.HTTPAddress+"/readyz", "")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
}
