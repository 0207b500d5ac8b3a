package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/placement"
	"github.com/segue-db/segue/internal/control/routing"
)

// A query node's permit follows a trial, in which the proxies shift its reads to the other replicas while it still
// serves (journal/control/read-shifting.md).
const (
	// trialWindowDuration doubles after each of the first maxWindowDoublings failed trials, because repetition must not
	// pass a replica by chance.
	trialWindowDuration = 750 * time.Millisecond
	maxWindowDoublings  = 2
	// A first trial passes after minWindowDuration if its replicas have a wide margin, since each wave of a restart waits.
	minWindowDuration = 250 * time.Millisecond
	// A trial passes with its first window without an overload, and fails after maxTrialWindowCount others.
	maxTrialWindowCount = 3
	// The wait after a failed trial doubles from minTrialBackoff to maxTrialBackoff.
	minTrialBackoff, maxTrialBackoff = 2 * time.Second, 32 * time.Second
	// maxShortScanDuration is the wait at which a proxy returns reads. A window has too few longer scans for a verdict, and
	// a replica that cannot take them has a long queue before a proxy sees it.
	maxShortScanDuration = 20 * time.Millisecond
	// maxLongScanShare is the share of a node's cores up to which a trial may miss its scans.
	maxLongScanShare = 0.1
)

// readShift is the state of a query node's trials.
type readShift struct {
	// trial is nil unless the proxies shift the node's reads.
	trial *readTrial
	// failureCount counts the consecutive failed trials with equal survivors.
	failureCount     int
	firstFailureTime time.Time
	// These describe the last failed trial.
	retryTime        time.Time
	failedSurvivors  survivorSet
	overloadedShards map[placement.ShardKey]bool
}

// survivorSet has, for each shard of a node, the processes that take its reads.
type survivorSet map[placement.ShardKey][]*nodeState

func (s survivorSet) isEqual(other survivorSet) bool { return maps.EqualFunc(s, other, slices.Equal) }

func (s survivorSet) listNodes() []*nodeState {
	return slices.Concat(slices.Collect(maps.Values(s))...)
}

type readTrial struct {
	survivors survivorSet
	startTime time.Time
	// startRevision is the first pass whose directives have the shift, and requestRevision the last that has needed it.
	startRevision, requestRevision uint64
	// windowStarts has each proxy's report at the start of the current window.
	windowStarts map[*nodeState]*seguepb.ReadShiftReport
	windowCount  int
	hasPassed    bool
	// toleratesStalls is set once the restart timeout has passed without a faster replica.
	toleratesStalls bool
}

// shiftReadsLocked runs the trial of a node that nothing else keeps from its permit. The trial ends with the first pass
// that does not call it.
func (s *scheduler) shiftReadsLocked(node *nodeState, now time.Time) (hasPassed bool) {
	survivors, shift := s.listSurvivorsLocked(node), &node.readShift
	if len(survivors) == 0 {
		return true
	}
	s.timerPending = true
	if shift.trial == nil || !shift.trial.survivors.isEqual(survivors) {
		// Two trials that fail only together would also be repeated together.
		if shift.failureCount > 0 && s.hasTrialOnLocked(survivors) {
			return false
		}
		shift.trial = &readTrial{
			survivors: survivors, startTime: now, startRevision: s.revision,
			windowStarts:    map[*nodeState]*seguepb.ReadShiftReport{},
			toleratesStalls: shift.failureCount > 0 && now.Sub(shift.firstFailureTime) > s.config.RestartTimeout,
		}
	}
	trial := shift.trial
	trial.requestRevision = s.revision
	trial.hasPassed = trial.hasPassed || s.evaluateTrialLocked(node, now)
	return trial.hasPassed
}

// hasLongScans reports whether a significant part of the node's work is in scans above maxShortScanDuration.
func (n *nodeState) hasLongScans() bool {
	scanCores := 0.0
	for _, replica := range n.report.GetReplicas() {
		if float64(replica.GetMeanScanSeconds()) > maxShortScanDuration.Seconds() {
			scanCores += float64(replica.GetScanCores())
		}
	}
	return scanCores > maxLongScanShare*float64(n.registration.GetCoreCount())
}

// hasTrialOnLocked reports whether a running trial shifts reads to one of survivors.
func (s *scheduler) hasTrialOnLocked(survivors survivorSet) bool {
	usedNodes := map[*nodeState]bool{}
	for _, node := range s.nodes {
		if trial := node.readShift.trial; trial != nil {
			for _, survivor := range trial.survivors.listNodes() {
				usedNodes[survivor] = true
			}
		}
	}
	return slices.ContainsFunc(survivors.listNodes(), func(survivor *nodeState) bool { return usedNodes[survivor] })
}

// getOverloadedShardsLocked returns the shards whose other replicas have failed the node's last trial, until the next is
// due. Another set of replicas, such as one with a temporary replica, is tried at once.
func (s *scheduler) getOverloadedShardsLocked(id string, now time.Time) map[placement.ShardKey]bool {
	node := s.nodes[id]
	shift := &node.readShift
	if shift.failureCount > 0 && !shift.failedSurvivors.isEqual(s.listSurvivorsLocked(node)) {
		*shift = readShift{trial: shift.trial}
	}
	if now.Before(shift.retryTime) {
		return shift.overloadedShards
	}
	return nil
}

// listSurvivorsLocked omits a shard whose other replicas all share the host of node, since they also get its cores.
func (s *scheduler) listSurvivorsLocked(node *nodeState) survivorSet {
	survivors, host := survivorSet{}, node.getHost()
	for key := range node.serving {
		if !slices.Contains(s.replicas[key], node.registration.GetId()) {
			continue
		}
		var others []*nodeState
		for _, id := range s.replicas[key] {
			other := s.nodes[id]
			if other != nil && other != node && other.live && other.serving[key] && !other.permit.IsGranted() {
				others = append(others, other)
			}
		}
		if slices.ContainsFunc(others, func(other *nodeState) bool { return host == "" || other.getHost() != host }) {
			survivors[key] = others
		}
	}
	return survivors
}

func (n *nodeState) getHost() string {
	host, _, _ := net.SplitHostPort(n.registration.GetAddress())
	return host
}

// evaluateTrialLocked reports whether the node's trial has passed. It ends one that has failed.
func (s *scheduler) evaluateTrialLocked(node *nodeState, now time.Time) (hasPassed bool) {
	shift, address := &node.readShift, node.registration.GetAddress()
	trial, proxies := shift.trial, s.listLiveNodesLocked(placement.CapabilityProxy)
	hasReads, isAwaitingProxy := false, false
	for _, proxy := range proxies {
		// The directives of this pass are not queued yet.
		if trial.startRevision == s.revision || !proxy.hasApplied(trial.startRevision) {
			hasCalledNode := proxy.report.GetRequestCounts().GetCallCounts()[address].GetTotalCount() > 0
			isAwaitingProxy = isAwaitingProxy || hasCalledNode
			continue
		}
		report := proxy.report.GetReadShift()
		hasReads = hasReads || report != nil && !slices.Contains(report.GetIdleAddresses(), address)
		if trial.windowStarts[proxy] == nil && slices.Contains(report.GetFullyShiftedAddresses(), address) {
			trial.windowStarts[proxy] = report
		}
	}
	if !hasReads {
		return !isAwaitingProxy || now.Sub(trial.startTime) > handoverTimeout
	}
	maps.DeleteFunc(trial.windowStarts, func(proxy *nodeState, _ *seguepb.ReadShiftReport) bool {
		return !slices.Contains(proxies, proxy) || proxy.report.GetReadShift() == nil
	})
	if !trial.isWindowComplete(minWindowDuration) {
		return false
	}
	overloadedShards, worst, hasWideMargin := trial.measureWindow()
	passesEarly := hasWideMargin && shift.failureCount == 0 && trial.windowCount == 0
	if !passesEarly && !trial.isWindowComplete(trialWindowDuration<<min(shift.failureCount, maxWindowDoublings)) {
		return false
	}
	trial.windowCount++
	for proxy := range trial.windowStarts {
		trial.windowStarts[proxy] = proxy.report.GetReadShift()
	}
	logger := s.logger.With("node_id", node.registration.GetId(), "duration", now.Sub(trial.startTime).String(),
		"shifted_count", worst.ShiftedCount, "missed_share", fmt.Sprintf("%.3f", worst.GetMissedShare()),
		"mean_wait", worst.GetMeanWait().String(), "execution_share", fmt.Sprintf("%.3f", worst.GetExecutionShare()))
	if len(overloadedShards) == 0 {
		logger.Info("the other replicas have kept up with the node's searches")
		return true
	}
	if trial.windowCount >= maxTrialWindowCount || worst.IsSeverelyOverloaded() {
		backoff := minTrialBackoff
		for range shift.failureCount {
			backoff = min(2*backoff, maxTrialBackoff)
		}
		logger.Warn("the other replicas have not kept up with the node's searches", "backoff", backoff.String())
		*shift = readShift{
			failureCount:     shift.failureCount + 1,
			firstFailureTime: cmp.Or(shift.firstFailureTime, now),
			retryTime:        now.Add(backoff),
			failedSurvivors:  trial.survivors,
			overloadedShards: overloadedShards,
		}
	}
	return false
}

// isWindowComplete reports whether each proxy that has begun the window has reported on duration.
func (t *readTrial) isWindowComplete(duration time.Duration) bool {
	for proxy, first := range t.windowStarts {
		if routing.GetWindowDuration(first, proxy.report.GetReadShift()) < duration {
			return false
		}
	}
	return len(t.windowStarts) > 0
}

// measureWindow returns the overloaded shards, and the load of the one, or else of any, with the highest missed share.
// hasWideMargin covers each shard with shifted calls.
func (t *readTrial) measureWindow() (
	overloadedShards map[placement.ShardKey]bool, worst routing.ReplicaLoad, hasWideMargin bool,
) {
	overloadedShards, hasWideMargin = map[placement.ShardKey]bool{}, true
	for key, survivors := range t.survivors {
		load := t.sumLoad(survivors)
		if load.ShiftedCount == 0 {
			continue
		}
		hasWideMargin = hasWideMargin && load.HasWideMargin()
		if load.IsOverloaded() {
			overloadedShards[key] = true
		}
		if load.IsOverloaded() && !worst.IsOverloaded() ||
			load.IsOverloaded() == worst.IsOverloaded() && load.GetMissedShare() >= worst.GetMissedShare() {
			worst = load
		}
	}
	return overloadedShards, worst, hasWideMargin && worst.HasWideMargin()
}

// sumLoad omits the survivors whose own reads are shifted.
func (t *readTrial) sumLoad(survivors []*nodeState) routing.ReplicaLoad {
	load := routing.ReplicaLoad{ToleratesStalls: t.toleratesStalls}
	for _, survivor := range survivors {
		if survivor.readShift.trial != nil {
			continue
		}
		load.CoreCount += float64(survivor.registration.GetCoreCount())
		for proxy, first := range t.windowStarts {
			load.AddCalls(survivor.registration.GetAddress(), first, proxy.report.GetReadShift())
		}
	}
	return load
}

// endUnneededTrialsLocked follows the decisions on the permits.
func (s *scheduler) endUnneededTrialsLocked() {
	for _, node := range s.nodes {
		if shift := &node.readShift; !node.isDrainRequested() || node.permit.IsGranted() {
			*shift = readShift{}
		} else if shift.trial != nil && shift.trial.requestRevision != s.revision {
			shift.trial = nil
		}
	}
}

// listShiftedAddressesLocked returns NodeDirective.shifted_addresses.
func (s *scheduler) listShiftedAddressesLocked() (addresses []string) {
	for _, id := range s.nodeIDs {
		if node := s.nodes[id]; node.readShift.trial != nil {
			addresses = append(addresses, node.registration.GetAddress())
		}
	}
	return addresses
}
