package wal

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
)

// mockGate is a client's copy of the gate, which is outdated until a read.
type mockGate struct {
	knownVersion, storedVersion atomic.Uint32
	readCount                   atomic.Int64
	isDown                      atomic.Bool
}

func (c *testCluster) installMockGate() *mockGate {
	gate := &mockGate{}
	gate.knownVersion.Store(2)
	gate.storedVersion.Store(2)
	c.client.config.GetMaxRecordVersion = gate.knownVersion.Load
	c.client.config.RefreshGate = func(context.Context) error {
		if gate.readCount.Add(1); gate.isDown.Load() {
			return errors.New("the bucket is unreachable")
		}
		gate.knownVersion.Store(gate.storedVersion.Load())
		return nil
	}
	return gate
}

// startUncheckingOwner starts an owner that accepts every version, and does not state otherwise.
func (c *testCluster) startUncheckingOwner(name string) *testOwner {
	owner := c.addOwner(name, Limits{})
	owner.setRPCInterceptor(func(_ context.Context, _ string, handle func() (any, error)) (any, error) {
		response, err := handle()
		status, _ := response.(*seguepb.AppendStatus)
		if appended, isAppend := response.(*seguepb.AppendResponse); isAppend {
			status = appended.GetStatus()
		}
		if status != nil {
			status.ChecksVersions = false
		}
		return response, err
	})
	c.assignLog(owner, owner)
	owner.waitUntilActive()
	return owner
}

func makeWriteOfVersion(key string, version format.Version) *Request {
	request := makeBlindWrite("1", key)
	for index := range request.Records {
		request.Records[index].Version = version
	}
	return request
}

func TestClientThatHasMissedADowngradeSendsNoNewerRecordToAnUncheckingOwner(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		gate, owner := c.installMockGate(), c.startUncheckingOwner("a")
		c.requireLogged(makeWriteOfVersion("w", 2))
		c.requireLogged(makeWriteOfVersion("x", 2))
		require.EqualValues(c, 1, gate.readCount.Load(), "one read for each term")

		owner.kill()
		gate.storedVersion.Store(1)
		gate.isDown.Store(true)
		c.startUncheckingOwner("b")
		require.ErrorIs(c, c.appendIf(c.acquireToken(makeWriteOfVersion("y", 2))), ErrNotLogged)
		gate.isDown.Store(false)
		for _, key := range []string{"y", "z"} {
			require.ErrorIs(c, c.appendIf(c.acquireToken(makeWriteOfVersion(key, 2))), ErrVersionRefused)
			c.requireLogged(makeWriteOfVersion(key, 1))
		}
		empty := &Request{Log: testLog, ID: NewRequestID(), CollectionID: testCollection, PaddingVersion: 2}
		c.requireLogged(empty)
		require.EqualValues(c, 1, empty.PaddingVersion)
	})
}

func TestOwnerThatChecksVersionsCostsNoReadOfTheGate(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		gate := c.installMockGate()
		c.startOwner("a", Limits{})
		dependent := makeWriteOfVersion("x", 2)
		dependent.DependsOnRead = true
		c.requireLogged(dependent)
		c.requireLogged(makeWriteOfVersion("y", 2))
		require.Zero(c, gate.readCount.Load())
	})
}
