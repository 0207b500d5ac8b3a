package cluster

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/internal/base/syncutil"
)

const (
	namespacePath         = "/api/v1/namespaces/default"
	kubeletInterval       = 100 * time.Millisecond
	containerRestartDelay = time.Second
)

// testKubelet binds each pod to a node, and runs it as a process whose image is the path of a binary. A pod gets a
// loopback address in place of a network namespace, and a directory in place of each mount. It also acts as the
// proxies' Service.
type testKubelet struct {
	serverURL, token, directory string
	client                      *http.Client
	// addressPrefix is the first three bytes of every pod's address.
	addressPrefix string
	// restartsContainers makes the exit of a process no error.
	restartsContainers atomic.Bool

	mutex sync.Mutex
	// pods is by UID.
	pods map[string]*testPod
}

type testPod struct {
	ip, role               string
	process                *exec.Cmd
	exited                 chan struct{}
	isReady, isTerminating bool
	restartCount           int
	// restartTime is when a process that has exited starts again, or zero.
	restartTime time.Time
}

// newTestKubelet derives the pods' addresses from basePort, which no parallel test has.
func newTestKubelet(serverURL, token, directory string, basePort int, tlsConfig *tls.Config) *testKubelet {
	return &testKubelet{
		serverURL: serverURL, token: token, directory: directory, pods: map[string]*testPod{},
		client:        &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}, Timeout: 30 * time.Second},
		addressPrefix: fmt.Sprintf("127.%d.%d", basePort>>8, basePort&255),
	}
}

func (k *testKubelet) callServer(method, path, body string) (gjson.Result, error) {
	request, err := http.NewRequest(method, k.serverURL+path, strings.NewReader(body))
	if err != nil {
		return gjson.Result{}, err
	}
	request.Header.Set("Authorization", "Bearer "+k.token)
	request.Header.Set("Content-Type", "application/json")
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := k.client.Do(request)
	if err != nil {
		return gjson.Result{}, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if response.StatusCode >= 300 {
		err = fmt.Errorf("%s %s: %s", method, path, data)
	}
	return gjson.ParseBytes(data), err
}

// runPods returns the first error, or nil when ctx ends. It kills its processes before it returns.
func (k *testKubelet) runPods(ctx context.Context) error {
	defer func() {
		for _, pod := range k.pods {
			_ = pod.process.Process.Kill()
			<-pod.exited
		}
	}()
	for syncutil.Sleep(ctx, kubeletInterval) {
		list, err := k.callServer(http.MethodGet, namespacePath+"/pods", "")
		for _, object := range list.Get("items").Array() {
			err = errors.Join(err, k.reconcilePod(object))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (k *testKubelet) reconcilePod(object gjson.Result) error {
	name, uid := object.Get("metadata.name").Str, object.Get("metadata.uid").Str
	path, pod := namespacePath+"/pods/"+name, k.pods[uid]
	switch isDeleted := object.Get("metadata.deletionTimestamp").Exists(); {
	case object.Get("spec.schedulingGates").Exists():
		return nil
	case !object.Get("spec.nodeName").Exists():
		_, err := k.callServer(http.MethodPost, path+"/binding",
			fmt.Sprintf(`{"metadata":{"name":%q},"target":{"kind":"Node","name":"host"}}`, name))
		return err
	case pod == nil && !isDeleted:
		return k.startPod(object)
	case isDeleted && (pod == nil || pod.hasExited()):
		_, err := k.callServer(http.MethodDelete, path+"?gracePeriodSeconds=0", "")
		return err
	case pod.hasExited() && k.restartsContainers.Load():
		return k.restartContainer(pod, name)
	case pod.hasExited():
		return fmt.Errorf("pod %s has exited: %s", name, pod.process.ProcessState)
	case isDeleted && !pod.isTerminating:
		k.mutex.Lock()
		defer k.mutex.Unlock()
		pod.isTerminating = true
		if err := pod.process.Process.Signal(syscall.SIGTERM); !errors.Is(err, os.ErrProcessDone) {
			return err
		}
		return nil
	}
	container := object.Get("spec.containers.0")
	response, err := k.client.Get(fmt.Sprintf("http://%s:%d%s",
		pod.ip, container.Get("ports.0.containerPort").Int(), container.Get("readinessProbe.httpGet.path").Str))
	isReady := err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	if isReady == pod.isReady && object.Get("status.phase").Str == "Running" {
		return nil
	}
	return k.patchStatus(pod, name, isReady, "running")
}

func (k *testKubelet) patchStatus(pod *testPod, name string, isReady bool, state string) error {
	k.mutex.Lock()
	pod.isReady = isReady
	k.mutex.Unlock()
	_, err := k.callServer(http.MethodPatch, namespacePath+"/pods/"+name+"/status", fmt.Sprintf(
		`{"status":{"phase":"Running","conditions":[{"type":"Ready","status":%q}],`+
			`"containerStatuses":[{"name":"segue","ready":%t,"restartCount":%d,"state":{%q:{}}}]}}`,
		map[bool]string{true: "True", false: "False"}[isReady], isReady, pod.restartCount, state))
	return err
}

// restartContainer starts the process of pod again, containerRestartDelay after its exit.
func (k *testKubelet) restartContainer(pod *testPod, name string) error {
	if pod.restartTime.IsZero() {
		pod.restartTime = time.Now().Add(containerRestartDelay)
		return k.patchStatus(pod, name, false, "waiting")
	}
	if time.Now().Before(pod.restartTime) {
		return nil
	}
	pod.restartTime, pod.restartCount = time.Time{}, pod.restartCount+1
	if err := k.startProcess(pod, name, pod.process.Path, pod.process.Env); err != nil {
		return err
	}
	return k.patchStatus(pod, name, false, "running")
}

func (p *testPod) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// createMounts returns the directory of each mount path. Only a volume claim's directory outlives the pod.
func (k *testKubelet) createMounts(object gjson.Result) (map[string]string, error) {
	directories := map[string]string{}
	for _, mount := range object.Get("spec.containers.0.volumeMounts").Array() {
		volume := object.Get(fmt.Sprintf(`spec.volumes.#(name==%q)`, mount.Get("name").Str))
		directory := filepath.Join(k.directory, object.Get("metadata.uid").Str, mount.Get("name").Str)
		if claim := volume.Get("persistentVolumeClaim.claimName"); claim.Exists() {
			directory = filepath.Join(k.directory, claim.Str)
		}
		directories[mount.Get("mountPath").Str] = directory
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
		values, err := k.readSecret(volume.Get("secret.secretName").Str)
		for key, value := range values {
			if items := volume.Get(
				"secret.items",
			); !items.Exists() ||
				items.Get(fmt.Sprintf(`#(key==%q)`, key)).Exists() {
				err = errors.Join(err, os.WriteFile(filepath.Join(directory, key), []byte(value), 0o600))
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return directories, nil
}

func (k *testKubelet) readSecret(name string) (map[string]string, error) {
	if name == "" {
		return nil, nil
	}
	secret, err := k.callServer(http.MethodGet, namespacePath+"/secrets/"+name, "")
	values := map[string]string{}
	for key, encoded := range secret.Get("data").Map() {
		value, _ := base64.StdEncoding.DecodeString(encoded.Str)
		values[key] = string(value)
	}
	return values, err
}

func (k *testKubelet) startPod(object gjson.Result) error {
	container, name := object.Get("spec.containers.0"), object.Get("metadata.name").Str
	pod := &testPod{
		ip: fmt.Sprintf("%s.%d", k.addressPrefix, len(k.pods)+1), role: container.Get("args.0").Str,
	}
	directories, err := k.createMounts(object)
	if err != nil {
		return err
	}
	variables, err := k.readSecret(container.Get("envFrom.0.secretRef.name").Str)
	if err != nil {
		return err
	}
	fields := map[string]string{"status.podIP": pod.ip, "metadata.name": name}
	for _, variable := range container.Get("env").Array() {
		value := variable.Get("value").Str + fields[variable.Get("valueFrom.fieldRef.fieldPath").Str]
		for earlierName, earlierValue := range variables {
			value = strings.ReplaceAll(value, "$("+earlierName+")", earlierValue)
		}
		if strings.HasPrefix(value, ":") {
			value = pod.ip + value
		} else if directory, isMounted := directories[filepath.Dir(value)]; isMounted {
			value = filepath.Join(directory, filepath.Base(value))
		}
		variables[variable.Get("name").Str] = value
	}
	environment := []string{"GOMAXPROCS=2"}
	for variableName, value := range variables {
		environment = append(environment, variableName+"="+value)
	}
	if err := k.startProcess(pod, name, container.Get("image").Str, environment); err != nil {
		return err
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.pods[object.Get("metadata.uid").Str] = pod
	return nil
}

func (k *testKubelet) startProcess(pod *testPod, name, image string, environment []string) error {
	logFile, err := os.OpenFile(filepath.Join(k.directory, name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	process, exited := exec.Command(image, pod.role), make(chan struct{})
	process.Env, process.Stdout, process.Stderr = environment, logFile, logFile
	if err := process.Start(); err != nil {
		return err
	}
	pod.process, pod.exited = process, exited
	go func() {
		_ = process.Wait()
		close(exited)
	}()
	return nil
}

// serveProxies connects each client to a ready proxy, until listener is closed.
func (k *testKubelet) serveProxies(listener net.Listener) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer client.Close()
			server, err := net.Dial("tcp", k.selectProxyAddress())
			if err != nil {
				return
			}
			defer server.Close()
			go func() {
				_, _ = io.Copy(server, client)
				_ = server.Close()
			}()
			_, _ = io.Copy(client, server)
		}()
	}
}

// selectProxyAddress returns "" if no proxy is ready.
func (k *testKubelet) selectProxyAddress() string {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, pod := range k.pods {
		if pod.role == "proxy" && pod.isReady && !pod.isTerminating {
			return pod.ip + ":19530"
		}
	}
	return ""
}
