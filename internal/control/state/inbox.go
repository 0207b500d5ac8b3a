package state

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
	replicaErrors      map[shardKey]string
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
	i.events = events{
		map[uint64]bool{},
		map[uint32]*seguepb.LogReport{},
		map[shardKey]*seguepb.ReplicaReport{},
		map[shardKey]string{},
	}
	return taken
}

func (i *inbox) addChange(collectionID uint64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.events.changedCollections[collectionID] = true
}

// ObserveReport takes a node's report, which must not be modified afterwards. It does not block.
func (c *Cluster) ObserveReport(report *seguepb.NodeReport) {
	c.inbox.mutex.Lock()
	defer c.inbox.mutex.Unlock()
	for _, log := range report.GetLogs() {
		if log.GetActive() && log.GetEndSequence() >= c.inbox.events.logs[log.GetLog()].GetEndSequence() {
			c.inbox.events.logs[log.GetLog()] = log
		}
	}
	for _, replica := range report.GetReplicas() {
		key := shardKey{replica.GetCollectionId(), replica.GetShardId()}
		if replica.GetServing() {
			c.inbox.events.replicas[key] = replica
		}
		if replica.GetError() != "" {
			c.inbox.events.replicaErrors[key] = replica.GetError()
		}
	}
}

func (c *Cluster) applyEventsLocked(events events) {
	c.isDirectoryChanged = events.changedCollections[directoryID]
	if c.isDirectoryChanged {
		c.syncDirectoryLocked(events.changedCollections)
	}
	for collectionID := range events.changedCollections {
		if collection := c.Collections[collectionID]; collection != nil {
			c.syncCollectionLocked(collection)
		}
	}
	for log, report := range events.logs {
		// A deposed owner reports an earlier end than its successor.
		if int(log) < len(c.Logs) && report.GetEndSequence() >= c.Logs[log].Report.GetEndSequence() {
			c.applyLogReportLocked(log, report)
		}
	}
	for key, message := range events.replicaErrors {
		if collection := c.Collections[key.collectionID]; collection != nil {
			collection.ReportErrorLocked(message)
		}
	}
	for key, report := range events.replicas {
		if shard := c.Collections[key.collectionID].FindShard(key.shardID); shard != nil {
			shard.Replica = report
		}
	}
}

func (c *Cluster) applyLogReportLocked(log uint32, report *seguepb.LogReport) {
	for _, previous := range c.Logs[log].Report.GetShards() {
		if shard := c.Collections[previous.GetCollectionId()].FindShard(previous.GetShardId()); shard != nil {
			shard.LogState = nil
		}
	}
	c.Logs[log].Report = report
	for _, reported := range report.GetShards() {
		shard := c.Collections[reported.GetCollectionId()].FindShard(reported.GetShardId())
		if shard != nil && shard.Description.GetLog() == log {
			shard.LogState = reported
		}
	}
}
