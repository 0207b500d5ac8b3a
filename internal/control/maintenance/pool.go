package maintenance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	// reportTimeout is the age of its last report at which a node counts as dead or paused.
	reportTimeout = 3 * time.Second
	// refusalDelay is how long a node gets no task after it was busy or unreachable.
	refusalDelay = 500 * time.Millisecond
)

var errNodeLost = errors.New("the node has stopped reporting")

// slotKey names a node's task slots. Flushes have their own, so no compaction delays them.
type slotKey struct {
	nodeID  string
	isFlush bool
}

// call is a running RPC, which is cancelled when its node is lost.
type call struct {
	target *seguepb.NodeRegistration
	cancel context.CancelCauseFunc
}

// workerPool selects the nodes that run tasks. The manager's mutex guards it.
type workerPool struct {
	now   time.Time
	nodes map[string]Node
	// workers may get a task that writes generation.
	workers    []Node
	generation format.Generation
	// readerError names a node that could not read the tasks' outputs.
	readerError error
	usedSlots   map[slotKey]int
	refusedAt   map[string]time.Time
	calls       map[*call]bool
}

func newWorkerPool() workerPool {
	return workerPool{nodes: map[string]Node{}, usedSlots: map[slotKey]int{}, refusedAt: map[string]time.Time{}, calls: map[*call]bool{}}
}

func hasCapability(candidate Node, capabilities ...string) bool {
	return slices.ContainsFunc(candidate.Registration.GetCapabilities(), func(capability string) bool { return slices.Contains(capabilities, capability) })
}

func (p *workerPool) isResponsive(candidate Node) bool {
	return candidate.Report != nil && p.now.Sub(candidate.ReportTime) < reportTimeout
}

func (p *workerPool) refresh(nodes []Node, generation format.Generation, now time.Time) {
	clear(p.nodes)
	p.now, p.generation, p.workers = now, generation, p.workers[:0]
	for _, candidate := range nodes {
		registration := candidate.Registration
		p.nodes[registration.GetId()] = candidate
		if hasCapability(candidate, node.CapabilityFlush, node.CapabilityCompact, node.CapabilityIndex) && registration.GetGateChecked() &&
			!candidate.Draining && p.isResponsive(candidate) &&
			gate.CanWriteGeneration(registration, generation) && gate.CanReadGeneration(registration, generation) {
			p.workers = append(p.workers, candidate)
		}
	}
	p.readerError = checkReaders(nodes, generation)
	maps.DeleteFunc(p.refusedAt, func(_ string, refusedAt time.Time) bool { return now.Sub(refusedAt) >= refusalDelay })
	for call := range p.calls {
		if current := p.nodes[call.target.GetId()]; current.Registration.GetIncarnation() != call.target.GetIncarnation() || !p.isResponsive(current) {
			call.cancel(errNodeLost)
		}
	}
}

// checkReaders returns an error that names a reader of segments which cannot decode generation.
// A node without a gate check reads nothing: it exits if it is too old.
func checkReaders(nodes []Node, generation format.Generation) error {
	for _, reader := range nodes {
		if reader.Registration.GetGateChecked() && hasCapability(reader, node.CapabilityQuery) && !gate.CanReadGeneration(reader.Registration, generation) {
			return fmt.Errorf("node %s cannot read generation %d", reader.Registration.GetId(), generation)
		}
	}
	return nil
}

func countSlots(worker Node, isFlush bool) int {
	coreCount := int(worker.Registration.GetCoreCount())
	if isFlush {
		return min(max(coreCount, 2), 8)
	}
	return min(max(coreCount/2, 2), 4)
}

// countBackgroundSlots returns the slots for tasks other than flushes, and how many are free.
func (p *workerPool) countBackgroundSlots() (slotCount, freeCount int) {
	for _, worker := range p.workers {
		if hasCapability(worker, node.CapabilityCompact, node.CapabilityIndex) {
			slotCount += countSlots(worker, false)
			freeCount += countSlots(worker, false) - p.usedSlots[slotKey{worker.Registration.GetId(), false}]
		}
	}
	return slotCount, freeCount
}

// workerRequest describes the node that a task needs.
type workerRequest struct {
	capability string
	// inputs must be readable by the node. It may be nil.
	inputs                    *seguepb.ShardContents
	preferredID, lastResortID string
}

// selectWorker returns the least loaded node with a free slot that fits request, or nil.
func (p *workerPool) selectWorker(request workerRequest) (selected *seguepb.NodeRegistration) {
	if p.readerError != nil {
		return nil
	}
	isFlush, lowestCost := request.capability == node.CapabilityFlush, 0.0
	for _, worker := range p.workers {
		nodeID := worker.Registration.GetId()
		cost := float64(p.usedSlots[slotKey{nodeID, isFlush}]) / float64(countSlots(worker, isFlush))
		if _, refused := p.refusedAt[nodeID]; refused || cost >= 1 || !hasCapability(worker, request.capability) {
			continue
		}
		switch {
		case nodeID == request.lastResortID:
			cost += 2
		case nodeID == request.preferredID:
			cost--
		case worker.Report.GetDrainRequested():
			cost++
		}
		if (selected == nil || cost < lowestCost) && canReadFiles(worker.Registration, catalog.ListFiles(request.inputs)) {
			selected, lowestCost = worker.Registration, cost
		}
	}
	return selected
}

func canReadFiles(reader *seguepb.NodeRegistration, files []*seguepb.FileReference) bool {
	return !slices.ContainsFunc(files, func(file *seguepb.FileReference) bool {
		return !gate.CanRead(reader, format.Kind(file.GetKind()), file.GetVersion())
	})
}

func (p *workerPool) hasWorker(capability string) bool {
	return slices.ContainsFunc(p.workers, func(worker Node) bool { return hasCapability(worker, capability) })
}

func (p *workerPool) releaseSlot(slot slotKey) {
	if p.usedSlots[slot]--; p.usedSlots[slot] == 0 {
		delete(p.usedSlots, slot)
	}
}
