package proxy

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	simulationStep   = time.Millisecond
	simulatedTimeout = 10 * time.Second
	// Each simulation runs with the seeds from 1 to simulationSeedCount.
	simulationSeedCount = 40
	// In the mixed workload, one new read in strongReadInterval is a strongRead.
	strongReadInterval = 50
	// eventStepCount exceeds the longest delay of an event, in steps.
	eventStepCount = 1 << 12
)

// simulation drives the real readQueues of several proxies. Each node has one shard, and every read needs all of them. A
// node has a FIFO for each class, and gives them equal time. Reads have exponential costs, which vary by up to half between
// the shards. A refused or failed strong read fails the test.
type simulation struct {
	// capacity is the number of reads per second that a node answers.
	capacity float64
	// roundTripTime is the delay of a response.
	roundTripTime time.Duration
	// hasRetries makes the clients repeat a refused read as pymilvus does.
	hasRetries bool
	// hasStrongReads makes one new read in strongReadInterval a strongRead.
	hasStrongReads bool
	// activeProxyCount is the number of proxies that get new reads.
	activeProxyCount int
	// getSpeed returns the multiple of capacity that a node has in this step.
	getSpeed func(nodeIndex int) float64

	now     time.Duration
	random  *rand.Rand
	proxies []*simulatedProxy
	nodes   []simulatedNode
	// events holds the retries and responses by their step, modulo eventStepCount.
	events [eventStepCount][]*simulatedRead
	// spareReads saves allocations.
	spareReads []*simulatedRead
	// readCount counts the new reads, and strongErrorCount the refusals and failures of strong reads.
	readCount, strongErrorCount int
	// arrivalCredit is the fraction of a read that has not arrived yet.
	arrivalCredit float64
	period        *simulatedPeriod
}

type simulatedProxy struct {
	queues  [strongRead + 1]readQueue
	refused refusedReads
	// notified has the reads whose wait has ended, and that have not continued yet.
	notified []*simulatedRead
}

type simulatedFIFO struct {
	reads []*simulatedRead
	// head is the index of the oldest read.
	head       int
	backlogAge time.Duration
}

func (f *simulatedFIFO) isEmpty() bool { return f.head == len(f.reads) }

func (f *simulatedFIFO) pushRead(r *simulatedRead) {
	if f.isEmpty() {
		f.backlogAge = 0
	}
	if 2*f.head > len(f.reads) {
		f.reads, f.head = f.reads[:copy(f.reads, f.reads[f.head:])], 0
	}
	f.reads = append(f.reads, r)
}

type simulatedNode struct {
	queues [strongRead + 1]simulatedFIFO
	// strongLead is the work for strong reads less that for light ones, since both began to wait.
	strongLead float64
	// credit is the work that the node can still do in this step, in reads of average cost.
	credit float64
}

type simulatedRead struct {
	proxy  *simulatedProxy
	period *simulatedPeriod
	class  readClass
	// isAnswered tells a response from a retry in simulation.events.
	isAnswered             bool
	ticket                 queueTicket
	hash                   uint64
	arrivalTime, startTime time.Duration
	retryDelay             time.Duration
	cost                   float64
	openCount              int
	load                   nodeLoad
}

// simulatedPeriod has the outcomes of the reads that first arrived in a period.
type simulatedPeriod struct {
	refusalCount, failureCount int
	// hasSurge is set if a read has arrived during a surge.
	hasSurge bool
	// latencyCounts has the number of answered light reads for each latency in steps.
	latencyCounts [simulatedTimeout / simulationStep]int32
	// maxStrongLatency is the longest latency of an answered strong read.
	maxStrongLatency time.Duration
	// answerCount counts the timely answers during the period, whenever their reads arrived.
	answerCount int
}

func (p *simulatedPeriod) getLatency(quantile float64) time.Duration {
	var readCount int32
	for _, count := range p.latencyCounts {
		readCount += count
	}
	stepCount := -1
	for rank := int32(quantile * float64(readCount-1)); rank >= 0; rank -= p.latencyCounts[stepCount] {
		stepCount++
	}
	return time.Duration(stepCount) * simulationStep
}

// workload selects the reads of a simulation.
type workload struct {
	seed           uint64
	hasStrongReads bool
}

// runWithSeeds runs simulate as a parallel subtest for each seed, without and with strong reads.
func runWithSeeds(t *testing.T, simulate func(t *testing.T, w workload)) {
	runWithSeedCounts(t, simulationSeedCount, simulationSeedCount, simulate)
}

// runWithSeedCounts runs lightSeedCount seeds without strong reads, and mixedSeedCount seeds with them.
func runWithSeedCounts(t *testing.T, lightSeedCount, mixedSeedCount uint64, simulate func(t *testing.T, w workload)) {
	if testing.Short() {
		t.Skip("a simulation has one goroutine, and is slow under the race detector")
	}
	runWorkload := func(name string, w workload) {
		t.Run(fmt.Sprintf("%s/seed=%d", name, w.seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, w)
		})
	}
	for index := range lightSeedCount {
		runWorkload("light", workload{seed: index + 1})
	}
	for index := range mixedSeedCount {
		runWorkload("mixed", workload{seed: index + 1, hasStrongReads: true})
	}
}

func newSimulation(t *testing.T, w workload, proxyCount, nodeCount int, capacity float64) *simulation {
	s := &simulation{
		capacity: capacity, roundTripTime: 2 * simulationStep, getSpeed: func(int) float64 { return 1 },
		random: rand.New(rand.NewPCG(w.seed, 2)), nodes: make([]simulatedNode, nodeCount), activeProxyCount: proxyCount,
		hasStrongReads: w.hasStrongReads,
	}
	for range proxyCount {
		s.proxies = append(s.proxies, &simulatedProxy{})
	}
	t.Cleanup(func() { assert.Zero(t, s.strongErrorCount, "refusals and failures of strong reads") })
	return s
}

func (s *simulation) getEvents(delay time.Duration) *[]*simulatedRead {
	return &s.events[(s.now+delay)/simulationStep%eventStepCount]
}

func (s *simulation) scheduleEvent(delay time.Duration, r *simulatedRead) {
	events := s.getEvents(delay)
	*events = append(*events, r)
}

func (r *simulatedRead) getQueue() *readQueue { return &r.proxy.queues[r.class] }

// endRead makes r available for a new read.
func (s *simulation) endRead(r *simulatedRead, isFailure bool) {
	if s.spareReads = append(s.spareReads, r); isFailure {
		r.period.failureCount++
		if r.class == strongRead {
			s.strongErrorCount++
		}
	}
}

func (s *simulation) sendNewRead() {
	if len(s.spareReads) == 0 {
		s.spareReads = append(s.spareReads, &simulatedRead{})
	}
	r := s.spareReads[len(s.spareReads)-1]
	s.spareReads = s.spareReads[:len(s.spareReads)-1]
	*r = simulatedRead{
		proxy: s.proxies[s.random.IntN(s.activeProxyCount)], period: s.period, hash: s.random.Uint64(),
		arrivalTime: s.now, cost: s.random.ExpFloat64(),
	}
	if s.readCount++; s.hasStrongReads && s.readCount%strongReadInterval == 0 {
		r.class = strongRead
	}
	s.sendRead(r)
}

func (s *simulation) sendRead(r *simulatedRead) {
	deadline := r.arrivalTime + simulatedTimeout
	r.ticket.waiter = r
	defer s.resumeReads(r.proxy)
	isWaiting, err := r.getQueue().addRead(&r.ticket, r.proxy.refused.takeHash(r.hash), s.now, deadline)
	r.period.hasSurge = r.period.hasSurge || r.getQueue().rates.isSurge
	if err != nil {
		s.refuseRead(r)
	} else if !isWaiting {
		s.startCalls(r)
	}
}

func (r *simulatedRead) notifyWaitEnd() { r.proxy.notified = append(r.proxy.notified, r) }

func (s *simulation) refuseRead(r *simulatedRead) {
	r.proxy.refused.addHash(r.hash)
	if r.period.refusalCount++; r.class == strongRead {
		s.strongErrorCount++
	}
	r.retryDelay = min(max(3*r.retryDelay, 10*time.Millisecond), 3*time.Second)
	if s.hasRetries && s.now+r.retryDelay < r.arrivalTime+simulatedTimeout {
		s.scheduleEvent(r.retryDelay, r)
	} else {
		s.endRead(r, true)
	}
}

func (s *simulation) startCalls(r *simulatedRead) {
	r.startTime, r.openCount = s.now, len(s.nodes)
	for index := range s.nodes {
		s.nodes[index].queues[r.class].pushRead(r)
	}
}

// selectQueue returns the FIFO whose turn it is, which is empty only if both are.
func (n *simulatedNode) selectQueue() *simulatedFIFO {
	light, strong := &n.queues[lightRead], &n.queues[strongRead]
	if light.isEmpty() || strong.isEmpty() {
		n.strongLead = 0
	}
	if strong.isEmpty() || n.strongLead > 0 {
		return light
	}
	return strong
}

func (s *simulation) serveCalls(node *simulatedNode, speed float64) {
	var response seguepb.ReadResponse
	for node.credit += speed * s.capacity * simulationStep.Seconds(); node.credit > 0; {
		queue := node.selectQueue()
		if queue.isEmpty() {
			break
		}
		r := queue.reads[queue.head]
		queue.head++
		cost := r.cost * (0.5 + s.random.Float64())
		if node.credit -= cost; r.class == strongRead {
			node.strongLead += cost
		} else {
			node.strongLead -= cost
		}
		response.QueueWaitMs = uint32((s.now - r.startTime).Milliseconds())
		response.BacklogAgeMs = uint32(queue.backlogAge.Milliseconds())
		r.load.addResponse(&response)
		queue.backlogAge += time.Duration(cost / max(speed, 1) / s.capacity * float64(time.Second))
		if r.openCount--; r.openCount == 0 {
			executionTime := time.Duration(cost / s.capacity * float64(time.Second)).Truncate(simulationStep)
			r.isAnswered = true
			s.scheduleEvent(executionTime+s.roundTripTime, r)
		}
	}
	node.credit = min(node.credit, 0)
}

func (s *simulation) finishRead(r *simulatedRead) {
	latency := s.now - r.arrivalTime
	if latency < simulatedTimeout {
		if s.period.answerCount++; r.class == lightRead {
			r.period.latencyCounts[latency/simulationStep]++
		} else {
			r.period.maxStrongLatency = max(r.period.maxStrongLatency, latency)
		}
	}
	r.getQueue().removeRead(&r.ticket, r.load, false, s.now)
	s.endRead(r, latency >= simulatedTimeout)
	s.resumeReads(r.proxy)
}

func (s *simulation) resumeReads(proxy *simulatedProxy) {
	for _, r := range proxy.notified {
		switch r.ticket.state {
		case ticketRunning:
			s.startCalls(r)
		case ticketRefused:
			s.refuseRead(r)
		default:
			s.endRead(r, true)
		}
	}
	proxy.notified = proxy.notified[:0]
}

// runFor offers loadFactor times the capacity. The result is complete once a later period has drained the queues.
func (s *simulation) runFor(duration time.Duration, loadFactor float64) *simulatedPeriod {
	s.period = &simulatedPeriod{}
	for end := s.now + duration; s.now < end; s.now += simulationStep {
		events := s.getEvents(0)
		for _, r := range *events {
			if r.isAnswered {
				s.finishRead(r)
			} else {
				s.sendRead(r)
			}
		}
		*events = (*events)[:0]
		s.arrivalCredit += loadFactor * s.capacity * simulationStep.Seconds()
		for ; s.arrivalCredit > 0; s.arrivalCredit -= s.random.ExpFloat64() {
			s.sendNewRead()
		}
		for index := range s.nodes {
			s.serveCalls(&s.nodes[index], s.getSpeed(index))
		}
	}
	return s.period
}

// descheduleNodes gives each node a processor for a quarter of each period, at its own offset, and keeps its capacity.
func (s *simulation) descheduleNodes(period time.Duration) {
	s.getSpeed = func(nodeIndex int) float64 {
		if (s.now+period*time.Duration(nodeIndex)/time.Duration(len(s.nodes)))%period < period/4 {
			return 4
		}
		return 0
	}
}
