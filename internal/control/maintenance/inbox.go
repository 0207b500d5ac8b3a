package maintenance

import (
	"sync"

	"github.com/segue-db/segue/api/seguepb"
)

// directoryID stands for the directory in the mirror's notifications.
const directoryID = 0

type shardKey struct {
	collectionID uint64
	shardID      uint32
}

// events is what has happened since the last step. A later event replaces an earlier one of its key.
type events struct {
	changedCollections map[uint64]bool
	logs               map[uint32]*seguepb.LogReport
	replicas           map[shardKey]*seguepb.ReplicaReport
}

// inbox receives events without waiting for a step.
type inbox struct {
	mutex  sync.Mutex
	events events
}

func (i *inbox) takeEvents() events {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	taken := i.events
	i.events = events{map[uint64]bool{}, map[uint32]*seguepb.LogReport{}, map[shardKey]*seguepb.ReplicaReport{}}
	return taken
}

func (i *inbox) addChange(collectionID uint64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.events.changedCollections[collectionID] = true
}

// ObserveReport takes a node's report, which must not be modified afterwards. It does not block.
func (m *Manager) ObserveReport(report *seguepb.NodeReport) {
	m.budget.observe(report)
	m.inbox.mutex.Lock()
	defer m.inbox.mutex.Unlock()
	for _, log := range report.GetLogs() {
		if log.GetActive() && log.GetEndSequence() >= m.inbox.events.logs[log.GetLog()].GetEndSequence() {
			m.inbox.events.logs[log.GetLog()] = log
		}
	}
	for _, replica := range report.GetReplicas() {
		if replica.GetServing() {
			m.inbox.events.replicas[shardKey{replica.GetCollectionId(), replica.GetShardId()}] = replica
		}
	}
}
