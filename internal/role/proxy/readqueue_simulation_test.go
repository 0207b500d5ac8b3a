package proxy

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	simulationStep   = time.Millisecond
	simulatedTimeout = 10 * time.Second
)

// simulation drives the real readQueues of several proxies. Each node has one shard and one FIFO, and every read needs
// all of them. Reads have exponential costs, which vary by up to half between the shards.
type simulation struct {
	// capacity is the number of reads per second that a node answers.
	capacity float64
	// roundTripTime is the delay of a response.
	roundTripTime time.Duration
	// hasRetries makes the clients repeat a refused read as pymilvus does.
	hasRetries bool
	// activeProxyCount is the number of proxies that get new reads.
	activeProxyCount int
	// getSpeed returns the multiple of capacity that a node has in this step.
	getSpeed func(nodeIndex int) float64

	now     time.Duration
	random  *rand.Rand
	proxies []*simulatedProxy
	nodes   []simulatedNode
	// events holds the retries and responses by their time.
	events map[time.Duration][]func()
	// arrivalCredit is the fraction of a read that has not arrived yet.
	arrivalCredit float64
	period        *simulatedPeriod
}

type simulatedProxy struct {
	queue   readQueue
	refused refusedReads
	// notified has the reads whose wait has ended, and that have not continued yet.
	notified []*simulatedRead
}

type simulatedNode struct {
	reads      []*simulatedRead
	backlogAge time.Duration
	// credit is the work that the node can still do in this step, in reads of average cost.
	credit float64
}

type simulatedRead struct {
	proxy                  *simulatedProxy
	period                 *simulatedPeriod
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
	hasSurge  bool
	latencies []time.Duration
	// answerCount counts the timely answers during the period, whenever their reads arrived.
	answerCount int
}

func (p *simulatedPeriod) getLatency(quantile float64) time.Duration {
	slices.Sort(p.latencies)
	return p.latencies[int(quantile*float64(len(p.latencies)-1))]
}

func newSimulation(t *testing.T, proxyCount, nodeCount int, capacity float64) *simulation {
	if testing.Short() {
		t.Skip("a simulation has one goroutine, and is slow under the race detector")
	}
	s := &simulation{
		capacity: capacity, roundTripTime: 2 * simulationStep, getSpeed: func(int) float64 { return 1 },
		random: rand.New(rand.NewPCG(1, 2)), nodes: make([]simulatedNode, nodeCount),
		activeProxyCount: proxyCount, events: map[time.Duration][]func(){},
	}
	for range proxyCount {
		s.proxies = append(s.proxies, &simulatedProxy{})
	}
	return s
}

func (s *simulation) scheduleEvent(delay time.Duration, event func()) {
	s.events[s.now+delay] = append(s.events[s.now+delay], event)
}

func (s *simulation) sendRead(r *simulatedRead) {
	deadline := r.arrivalTime + simulatedTimeout
	r.ticket.waiter = r
	defer s.resumeReads(r.proxy)
	isWaiting, err := r.proxy.queue.addRead(&r.ticket, r.proxy.refused.takeHash(r.hash), s.now, deadline)
	r.period.hasSurge = r.period.hasSurge || r.proxy.queue.rates.isSurge
	if err != nil {
		s.refuseRead(r)
	} else if !isWaiting {
		s.startCalls(r)
	}
}

func (r *simulatedRead) notifyWaitEnd() { r.proxy.notified = append(r.proxy.notified, r) }

func (s *simulation) refuseRead(r *simulatedRead) {
	r.proxy.refused.addHash(r.hash)
	r.period.refusalCount++
	r.retryDelay = min(max(3*r.retryDelay, 10*time.Millisecond), 3*time.Second)
	if s.hasRetries && s.now+r.retryDelay < r.arrivalTime+simulatedTimeout {
		s.scheduleEvent(r.retryDelay, func() { s.sendRead(r) })
	} else {
		r.period.failureCount++
	}
}

func (s *simulation) startCalls(r *simulatedRead) {
	r.startTime, r.openCount = s.now, len(s.nodes)
	for index := range s.nodes {
		node := &s.nodes[index]
		if len(node.reads) == 0 {
			node.backlogAge = 0
		}
		node.reads = append(node.reads, r)
	}
}

func (s *simulation) serveCalls(node *simulatedNode, speed float64) {
	for node.credit += speed * s.capacity * simulationStep.Seconds(); node.credit > 0 && len(node.reads) > 0; {
		r := node.reads[0]
		node.reads = node.reads[1:]
		cost := r.cost * (0.5 + s.random.Float64())
		node.credit -= cost
		r.load.addResponse(&seguepb.ReadResponse{
			QueueWaitMs:  uint32((s.now - r.startTime).Milliseconds()),
			BacklogAgeMs: uint32(node.backlogAge.Milliseconds()),
		})
		node.backlogAge += time.Duration(cost / max(speed, 1) / s.capacity * float64(time.Second))
		if r.openCount--; r.openCount == 0 {
			executionTime := time.Duration(cost / s.capacity * float64(time.Second)).Truncate(simulationStep)
			s.scheduleEvent(executionTime+s.roundTripTime, func() { s.finishRead(r) })
		}
	}
	node.credit = min(node.credit, 0)
}

func (s *simulation) finishRead(r *simulatedRead) {
	if latency := s.now - r.arrivalTime; latency < simulatedTimeout {
		r.period.latencies = append(r.period.latencies, latency)
		s.period.answerCount++
	} else {
		r.period.failureCount++
	}
	r.proxy.queue.removeRead(&r.ticket, r.load, false, s.now)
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
			r.period.failureCount++
		}
	}
	proxy.notified = proxy.notified[:0]
}

// runFor offers loadFactor times the capacity. The result is complete once a later period has drained the queues.
func (s *simulation) runFor(duration time.Duration, loadFactor float64) *simulatedPeriod {
	s.period = &simulatedPeriod{}
	for end := s.now + duration; s.now < end; s.now += simulationStep {
		for _, event := range s.events[s.now] {
			event()
		}
		delete(s.events, s.now)
		s.arrivalCredit += loadFactor * s.capacity * simulationStep.Seconds()
		for ; s.arrivalCredit > 0; s.arrivalCredit -= s.random.ExpFloat64() {
			s.sendRead(&simulatedRead{
				proxy: s.proxies[s.random.IntN(s.activeProxyCount)], period: s.period, hash: s.random.Uint64(),
				arrivalTime: s.now, cost: s.random.ExpFloat64(),
			})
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
