package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/certificates"
	"github.com/segue-db/segue/internal/dev/localcluster"
)

// kubernetesTest has a real kube-apiserver and kube-controller-manager, and a testKubelet. They use the store, the
// etcd and the secrets of a local cluster whose nodes are never started.
type kubernetesTest struct {
	*testCluster
	directory   string
	environment []string
	kubelet     *testKubelet
}

func (k *kubernetesTest) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(k.ctx, program, arguments...)
	command.Env = append(os.Environ(), k.environment...)
	return command
}

func (k *kubernetesTest) runProgram(program string, arguments ...string) string {
	k.t.Helper()
	output, err := k.newCommand(program, arguments...).CombinedOutput()
	require.NoError(k.t, err, "%s", output)
	return string(output)
}

func (k *kubernetesTest) startDaemon(program string, arguments ...string) {
	logFile, err := os.Create(filepath.Join(k.directory, program+".log"))
	require.NoError(k.t, err)
	defer logFile.Close()
	command := k.newCommand(program, arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	require.NoError(k.t, command.Start())
	k.t.Cleanup(func() { _ = command.Wait() })
}

func startKubernetes(t *testing.T) *kubernetesTest {
	if _, err := exec.LookPath("kube-apiserver"); err != nil {
		t.Skip("needs kube-apiserver, kube-controller-manager, kubectl and helm in PATH")
	}
	k := &kubernetesTest{testCluster: createCluster(t, localcluster.Config{Secure: true}), directory: t.TempDir()}
	t.Cleanup(func() {
		paths, _ := filepath.Glob(filepath.Join(k.directory, "*.log"))
		for _, path := range paths {
			if output, _ := os.ReadFile(path); t.Failed() {
				t.Logf("%s:\n%s", filepath.Base(path), output[max(0, len(output)-2000):])
			}
		}
	})
	for _, service := range []string{localcluster.ServiceStore, localcluster.ServiceEtcd} {
		require.NoError(t, k.StartNode(k.ctx, service, localcluster.NodeOptions{}))
	}
	state, files := k.readState(), certificates.GetFiles(k.GetSecretsDirectory())
	address, kubeconfig, tokenPath := state.Nodes[0].Address, filepath.Join(
		k.directory,
		"config",
	), filepath.Join(
		k.directory,
		"tokens",
	)
	k.environment = []string{"KUBECONFIG=" + kubeconfig, "HOME=" + k.directory}
	require.NoError(t, os.WriteFile(tokenPath, []byte(state.Token+",test,test,system:masters\n"), 0o600))
	require.NoError(
		t,
		os.WriteFile(kubeconfig, fmt.Appendf(nil, `{"apiVersion":"v1","kind":"Config","current-context":"test",
		"clusters":[{"name":"test","cluster":{"server":"https://%s","certificate-authority":%q}}],
		"users":[{"name":"test","user":{"token":%q}}],
		"contexts":[{"name":"test","context":{"cluster":"test","user":"test"}}]}`, address, files.CAFile, state.Token), 0o600),
	)
	_, port, _ := net.SplitHostPort(address)
	k.startDaemon(
		"kube-apiserver",
		"--etcd-servers=http://"+state.Etcd,
		"--bind-address=127.0.0.1",
		"--secure-port="+port,
		"--advertise-address=127.0.0.1",
		"--endpoint-reconciler-type=none",
		"--service-cluster-ip-range=10.0.0.0/24",
		"--tls-cert-file="+files.CertificateFile,
		"--tls-private-key-file="+files.KeyFile,
		"--token-auth-file="+tokenPath,
		"--service-account-key-file="+files.CertificateFile,
		"--service-account-signing-key-file="+files.KeyFile,
		"--service-account-issuer=test",
		"--disable-admission-plugins=ServiceAccount",
	)
	tlsConfig, err := state.LoadTLSConfig()
	require.NoError(t, err)
	kubelet := newTestKubelet("https://"+address, state.Token, k.directory, state.Config.BasePort, tlsConfig)
	k.kubelet = kubelet
	require.Eventually(t, func() bool {
		_, err := kubelet.callServer(http.MethodGet, namespacePath, "")
		return err == nil
	}, time.Minute, kubeletInterval)
	k.startDaemon("kube-controller-manager", "--kubeconfig="+kubeconfig, "--leader-elect=false", "--secure-port=0",
		"--controllers=statefulset,garbagecollector,disruption")
	listener, err := net.Listen("tcp", state.Endpoint)
	require.NoError(t, err)
	go kubelet.serveProxies(listener)
	result := make(chan error, 1)
	kubeletContext := k.ctx
	var cancel context.CancelFunc
	k.ctx, cancel = context.WithCancel(k.ctx)
	go func() {
		defer cancel()
		err := kubelet.runPods(kubeletContext)
		// The end of the test also kills the API server, which can reset a request in progress.
		if kubeletContext.Err() != nil && errors.Is(err, syscall.ECONNRESET) {
			err = nil
		}
		result <- err
	}()
	t.Cleanup(func() {
		_ = listener.Close()
		require.NoError(t, <-result)
	})

	tokenFlag := func(kind string) string {
		return "--from-file=" + filepath.Join(k.GetSecretsDirectory(), kind+"-token")
	}
	k.runProgram("kubectl", "create", "secret", "generic", "segue-tokens",
		tokenFlag("node"), tokenFlag("application"), tokenFlag("operator"))
	k.runProgram(
		"kubectl",
		"create",
		"secret",
		"generic",
		"segue-tls",
		"--from-file=tls.crt="+files.CertificateFile,
		"--from-file=tls.key="+files.KeyFile,
		"--from-file=ca.crt="+files.CAFile,
	)
	k.runProgram("kubectl", "create", "secret", "generic", "segue-s3",
		"--from-literal=SEGUE_S3_ACCESS_KEY="+state.ObjectStore.AccessKey,
		"--from-literal=SEGUE_S3_SECRET_KEY="+state.ObjectStore.SecretKey)
	return k
}

func (k *kubernetesTest) applyChart(generation uint32, extraArguments ...string) {
	state := k.readState()
	arguments := []string{"upgrade", "--install", "shop", "../../deploy/helm/segue"}
	for _, value := range []string{
		"generation=" + strconv.Itoa(int(generation)), "image=" + filepath.Join(binDirectory, serverNames[generation]),
		"s3.bucket=" + state.ObjectStore.Bucket, "s3.endpoint=" + state.ObjectStore.Endpoint,
		"s3.credentialsSecret=segue-s3", "etcd.endpoints=" + state.Etcd, "etcd.tls=false", "tls.nodeServerName=localhost",
	} {
		arguments = append(arguments, "--set", value)
	}
	k.runProgram("helm", append(arguments, extraArguments...)...)
	k.requireValidStatefulSets(generation)
}

// requireValidStatefulSets checks that the chart has the roles of generation, each with an address for IPv4 and IPv6.
func (k *kubernetesTest) requireValidStatefulSets(generation uint32) {
	usage := k.runProgram(filepath.Join(binDirectory, serverNames[generation]), "--help")
	selector := fmt.Sprintf("--selector=segue.io/generation=%d", generation)
	statefulSets := gjson.Get(k.runProgram("kubectl", "get", "statefulsets", selector, "--output=json"), "items").
		Array()
	require.Len(k.t, statefulSets, 5, "generation %d", generation)
	for _, statefulSet := range statefulSets {
		container := statefulSet.Get("spec.template.spec.containers.0")
		role := container.Get("args.0").Str
		require.Contains(k.t, usage, "\n  "+role+" ")
		require.Equal(k.t, role, statefulSet.Get(`metadata.labels.app\.kubernetes\.io/component`).Str)
		address := container.Get(`env.#(name=="SEGUE_ADVERTISE_ADDRESS").value`).Str
		for _, podIP := range []string{"127.0.0.1", "::1"} {
			host, _, err := net.SplitHostPort(strings.ReplaceAll(address, "$(POD_IP)", podIP))
			require.NoError(k.t, err)
			require.Equal(k.t, podIP, host)
		}
	}
}

func (k *kubernetesTest) requireRollbackRefusal(expectedProblem string) {
	output, err := k.newCommand(filepath.Join(binDirectory, "seguectl"),
		"upgrade", "rollback", "--kubernetes=shop", "--dir", k.Directory()).CombinedOutput()
	require.Error(k.t, err, "%s", output)
	require.Contains(k.t, string(output), expectedProblem)
	require.Contains(k.t, string(output), "Run `helm rollback shop` first")
}

func TestUpgradeRunAndRollbackThroughKubernetesContinueAfterAKill(t *testing.T) {
	t.Parallel()
	k := startKubernetes(t)
	k.applyChart(1)
	_, err := k.admin.WaitForStatus(k.ctx, func(status *seguepb.ClusterStatus) bool {
		return status.GetServing() && len(status.GetNodes()) == 10
	})
	require.NoError(t, err)
	items := k.createCollection("items", 2)
	run := []string{"upgrade", "run", "--kubernetes=shop", "--canary-duration=100ms", "--max-search-p99=0"}

	k.applyChart(2)
	require.Contains(t, k.runProgram("helm", "get", "manifest", "shop"), "name: shop-index",
		"Helm 3 cannot roll back to a StatefulSet that exists and that the manifest lacks")
	k.requireRollbackRefusal("is not older than pod")
	items.runUnderLoad(func() error { return k.interruptAndRepeat("restart shop-query-", k.environment, run...) })
	k.requireNodes(2, "stream")
	require.NotContains(t, k.runProgram("kubectl", "get", "statefulsets"), "shop-index")

	k.requireRollbackRefusal("every pod has the newest template")
	k.runProgram("helm", "rollback", "shop")
	items.runUnderLoad(func() error {
		return k.interruptAndRepeat("restart shop-proxy-", k.environment, "upgrade", "rollback", "--kubernetes=shop")
	})
	k.requireNodes(1, "index")

	k.applyChart(2, "--set=roles.coordinator.env.SEGUE_GC_GRACE_PERIOD=1s")
	items.runUnderLoad(func() error {
		return k.interruptAndRepeat("finalized", k.environment, append(run, "--until=converted", "--yes")...)
	})
	require.Equal(t, []uint32{2}, k.getSegmentVersions())

	// A change of one role's settings restarts only that role.
	k.applyChart(
		2,
		"--set=roles.coordinator.env.SEGUE_GC_GRACE_PERIOD=1s",
		"--set=roles.query.env.SEGUE_LOG_LEVEL=warn",
	)
	k.requireRollbackRefusal("shop-query (generation 2) is not older than pod")
	output := k.runProgram(filepath.Join(binDirectory, "seguectl"), append(run, "--dir", k.Directory())...)
	require.Contains(t, output, "restart shop-query-1")
	require.NotContains(t, output, "restart shop-proxy")
	k.requireNodes(2, "stream")
	items.checkRows()
	k.runProgram("helm", "rollback", "shop")
	require.Contains(t, k.runProgram(filepath.Join(binDirectory, "seguectl"),
		"upgrade", "rollback", "--kubernetes=shop", "--dir", k.Directory()), "restart shop-query-1")
	require.NotContains(t, k.runProgram("kubectl", "get", "statefulsets"), "shop-index")
	k.requireSecretsOutdatePods()
}

// requireSecretsOutdatePods changes the Secrets, and restarts no pod.
func (k *kubernetesTest) requireSecretsOutdatePods() {
	listTemplates := func() []gjson.Result {
		k.runProgram("helm", "upgrade", "--reuse-values", "shop", "../../deploy/helm/segue")
		return gjson.Get(k.runProgram("kubectl", "get", "statefulsets", "--output=json"), "items.#.spec.template").
			Array()
	}
	previous := listTemplates()
	for _, change := range []struct {
		secret, key       string
		outdatedRoleCount int
	}{
		{"segue-tls", "tls.crt", 0}, {"segue-tokens", "application-token", 1}, {"segue-tokens", "node-token", 5},
		{"segue-tls", "ca.crt", 5}, {"segue-s3", "SEGUE_S3_SECRET_KEY", 5},
	} {
		k.runProgram("kubectl", "patch", "secret", change.secret,
			fmt.Sprintf(`--patch={"stringData": {%q: "replacement-0123456789"}}`, change.key))
		current, outdatedRoleCount := listTemplates(), 0
		for index, template := range current {
			if template.Raw != previous[index].Raw {
				outdatedRoleCount++
			}
		}
		require.Equal(k.t, change.outdatedRoleCount, outdatedRoleCount, change.key)
		previous = current
	}
}
