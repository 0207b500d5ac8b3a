package cluster

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/model/column"
)

// badRelease is the server of this checkout behind a script that breaks some of its nodes.
type badRelease struct {
	name string
	// script runs before the server. It may append to the server's arguments.
	script string
	// copyResponses, if set, carries the bytes that a query node sends on its internal port.
	copyResponses func(client io.Writer, server io.Reader)
	// haltPattern matches the reason for the halt.
	haltPattern string
}

var badReleases = []badRelease{
	{name: "exits", script: "exit 3", haltPattern: "has not joined|has crashed"},
	{
		// The query node registers and cannot reach the leader. The data node does not register.
		name: "cannot join",
		script: `case $1 in
			query) set -- "$@" --node-token-file="$directory/token" ;;
			data) set -- "$@" --s3-endpoint="http://$relay" ;;
		esac`,
		haltPattern: "has not joined|has not reported",
	},
	{
		name:          "joins and cannot serve",
		copyResponses: func(io.Writer, io.Reader) {},
		haltPattern:   "has had a fault.*the leader cannot connect",
	},
	{
		// A handshake and the leader's probes are shorter than the limit, and each answer to a search is longer.
		name:          "fails its calls",
		copyResponses: func(client io.Writer, server io.Reader) { _, _ = io.CopyN(client, server, 12<<10) },
		haltPattern:   "reads of .*query-. failed|query-. has had a fault",
	},
	{
		name: "is slow",
		copyResponses: func(client io.Writer, server io.Reader) {
			buffer := make([]byte, 1<<20)
			for {
				count, err := server.Read(buffer)
				time.Sleep(200 * time.Millisecond)
				if _, writeError := client.Write(buffer[:count]); err != nil || writeError != nil {
					return
				}
			}
		},
		haltPattern: "reads of .*query-. failed, or were answered first|query-. has had a fault|the p99",
	},
}

// writeServer returns the path of the release's server.
func (b badRelease) writeServer(t *testing.T) string {
	directory, script := t.TempDir(), b.script
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var relays sync.WaitGroup
	t.Cleanup(relays.Wait)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	relays.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			relays.Go(func() { b.relayConnection(t.Context(), client, filepath.Join(directory, "address")) })
		}
	})
	if b.copyResponses != nil {
		// A local cluster passes --listen as the fifth argument.
		script = `if [ "$1" = query ]; then
			printf %s "${SEGUE_LISTEN:-$5}" >"$directory/address"
			set -- "$@" --advertise-address="$relay"
		fi`
	}
	path := filepath.Join(directory, "segue")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "token"), []byte("another-token-0123456789"), 0o600))
	text := fmt.Sprintf("#!/bin/sh\ndirectory=%q relay=%q\n%s\nexec %q \"$@\"\n",
		directory, listener.Addr(), script, filepath.Join(binDirectory, "segue"))
	// A process that a parallel test forks meanwhile would inherit the open file, and its execution would then fail.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	require.NoError(t, os.WriteFile(path, []byte(text), 0o700))
	return path
}

func (b badRelease) relayConnection(ctx context.Context, client net.Conn, addressPath string) {
	defer client.Close()
	address, err := os.ReadFile(addressPath)
	if err != nil {
		return
	}
	server, err := net.Dial("tcp", string(address))
	if err != nil {
		return
	}
	closeConnections := func() { _, _ = client.Close(), server.Close() }
	defer context.AfterFunc(ctx, closeConnections)()
	var requests sync.WaitGroup
	requests.Go(func() {
		_, _ = io.Copy(server, client)
		closeConnections()
	})
	b.copyResponses(client, server)
	closeConnections()
	requests.Wait()
}

// badReleaseTest runs the operator's commands under a load of searches.
type badReleaseTest struct {
	*collection
	environment []string
}

func (b badReleaseTest) runCommand(arguments ...string) (string, error) {
	if arguments[0] == "seguectl" {
		arguments = append(arguments, "--dir", b.Directory())
		arguments[0] = filepath.Join(binDirectory, "seguectl")
	}
	command := exec.CommandContext(b.ctx, arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), b.environment...)
	output, err := command.CombinedOutput()
	b.t.Logf("%s\n%s", arguments, output)
	return string(output), err
}

// haltAndRollBack runs the commands that the halt recommends. rollbackFlags are those that it tells to repeat.
func (b badReleaseTest) haltAndRollBack(release badRelease, runFlags, rollbackFlags []string) {
	b.writeRows(2000)
	ctx, cancel := context.WithCancel(b.ctx)
	var load sync.WaitGroup
	defer load.Wait()
	defer cancel()
	queries, err := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
		{Tag: "$0", Type: commonpb.PlaceholderType_FloatVector, Values: [][]byte{column.Cast[byte](makeVector(1))}},
	}})
	require.NoError(b.t, err)
	load.Go(func() {
		for syncutil.Sleep(ctx, 20*time.Millisecond) {
			_, _ = b.client.Search(ctx, &milvuspb.SearchRequest{
				CollectionName: b.name, Nq: 1, OutputFields: []string{"vector"},
				SearchInput:      &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: queries},
				SearchParams:     []*commonpb.KeyValuePair{{Key: "topk", Value: "200"}},
				ConsistencyLevel: commonpb.ConsistencyLevel_Bounded,
			})
		}
	})
	output, err := b.runCommand(append([]string{
		"seguectl", "upgrade", "run", "--canary-duration=10s", "--start-timeout=20s",
	}, runFlags...)...)
	require.Error(b.t, err)
	require.Regexp(b.t, "halted: .*("+release.haltPattern+")", output)
	require.LessOrEqual(b.t, len(regexp.MustCompile(`restart \S*query-`).FindAllString(output, -1)), 1)
	_, remedy, _ := strings.Cut(output, "Repeat the command to continue, or run")
	commands := regexp.MustCompile("`(.*?)`").FindAllStringSubmatch(remedy, -1)
	require.NotEmpty(b.t, commands)
	for _, command := range commands {
		_, err := b.runCommand(append(strings.Fields(command[1]), rollbackFlags...)...)
		require.NoError(b.t, err)
	}
	b.requireNodes(2, "stream")
	b.writeRows(200)
	b.checkRows()
}

// superviseNodes acts as a process supervisor whose restart command returns before the node is ready.
func (c *testCluster) superviseNodes() (flags []string) {
	directory, inventory := c.t.TempDir(), ""
	var supervisors sync.WaitGroup
	c.t.Cleanup(supervisors.Wait)
	for _, node := range c.readState().Nodes {
		inventory += node.ID + " " + node.Role + "\n"
		supervisors.Go(func() {
			for path := filepath.Join(directory, node.ID); syncutil.Sleep(c.ctx, 50*time.Millisecond); {
				var options localcluster.NodeOptions
				text, _ := os.ReadFile(path)
				if _, err := fmt.Sscanln(string(text), &options.Generation); err != nil {
					continue
				}
				assert.NoError(c.t, os.Remove(path))
				current, err := c.GetNode(node.ID)
				if !assert.NoError(c.t, err) {
					return
				}
				for _ = current.Signal(syscall.SIGTERM); current.IsRunning(); {
					if !syncutil.Sleep(c.ctx, 50*time.Millisecond) {
						return
					}
				}
				assert.NoError(c.t, c.LaunchNode(c.ctx, node.ID, options))
			}
		})
	}
	inventoryPath := filepath.Join(directory, "inventory")
	require.NoError(c.t, os.WriteFile(inventoryPath, []byte(inventory), 0o600))
	return []string{
		"--inventory",
		inventoryPath,
		"--restart-command",
		fmt.Sprintf(`echo $GENERATION >%q/$NODE_ID`, directory),
	}
}

func TestBadReleaseHaltsAndTheRecommendedCommandRestoresThePreviousOne(t *testing.T) {
	t.Parallel()
	for _, release := range badReleases {
		t.Run(release.name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Config{
				Secure: true, Binaries: map[uint32]string{3: release.writeServer(t)},
			})
			flags := c.superviseNodes()
			badReleaseTest{collection: c.createCollection("items", 1)}.haltAndRollBack(release, flags, flags)
		})
	}
}

func TestBadReleaseHaltsOnKubernetesAndTheRecommendedCommandsRestoreThePreviousOne(t *testing.T) {
	t.Parallel()
	for _, release := range badReleases {
		t.Run(release.name, func(t *testing.T) {
			t.Parallel()
			k := startKubernetes(t)
			k.kubelet.restartsContainers.Store(true)
			k.applyChart(2)
			_, err := k.admin.WaitForStatus(k.ctx, func(status *seguepb.ClusterStatus) bool {
				return status.GetServing() && len(status.GetNodes()) == 10
			})
			require.NoError(t, err)
			items, image := k.createCollection("items", 1), release.writeServer(t)
			k.runProgram("helm", "upgrade", "--reuse-values", "shop", "../../deploy/helm/segue", "--set=image="+image)
			badReleaseTest{items, k.environment}.haltAndRollBack(release, []string{"--kubernetes=shop"}, nil)
			require.NotContains(t, k.runProgram("kubectl", "get", "pods", "--output=json"), image)
		})
	}
}
