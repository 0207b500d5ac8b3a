package scheduler

import (
	"math/rand/v2"
	"slices"
	"time"
)

// simulation drives the queues of real schedulers in steps of 1 ms, without workers. Each node has one slot and
// one shard, and every read needs all of them.
type simulation struct {
	nodes  []*simulatedNode
	now    time.Duration
	random *rand.Rand
	// hasRandomCosts gives reads exponential costs, which vary by up to half between the shards.
	hasRandomCosts              bool
	areAllStrong, areAllBounded bool
	// idleHeavyClientCount counts the closed-loop clients that are about to send a Scan.
	idleHeavyClientCount int
	result               simulationResult
}

type simulatedNode struct {
	*Scheduler
	// credit is the work that the node can still do in this step, in reads of average cost.
	credit float64
}

// simulatedRead is the Work of each of its tasks.
type simulatedRead struct {
	simulation  *simulation
	class       Class
	arrivalTime time.Duration
	cost        float64
	openCount   int
	isRefused   bool
}

// simulationResult counts the reads that have ended in a period. Only heavyCount includes the class Scan.
type simulationResult struct {
	completedCount, refusedCount, refusedStrongCount, heavyCount int
	delays                                                       []time.Duration
}

func (r simulationResult) getDelay(quantile float64) time.Duration {
	slices.Sort(r.delays)
	return r.delays[int(quantile*float64(len(r.delays)-1))]
}

func newSimulation(nodeCount int) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(1, 2))}
	for range nodeCount {
		s.nodes = append(s.nodes, &simulatedNode{Scheduler: &Scheduler{slotCount: 1, runningCount: 1}})
	}
	return s
}

func (r *simulatedRead) Refuse() {
	r.isRefused = true
	r.Execute()
}

func (r *simulatedRead) Execute() {
	r.openCount--
	switch s, result := r.simulation, &r.simulation.result; {
	case r.openCount > 0:
	case r.class == Scan:
		s.idleHeavyClientCount++
		if !r.isRefused {
			result.heavyCount++
		}
	case r.isRefused:
		result.refusedCount++
		if r.class == Strong {
			result.refusedStrongCount++
		}
	default:
		result.completedCount++
		result.delays = append(result.delays, s.now-r.arrivalTime)
	}
}

func (s *simulation) startRead(class Class) {
	read := &simulatedRead{simulation: s, class: class, arrivalTime: s.now, cost: 1, openCount: len(s.nodes)}
	if s.hasRandomCosts {
		read.cost = s.random.ExpFloat64()
	}
	rank := s.random.Uint32()
	for _, node := range s.nodes {
		node.Submit(&Task{Work: read, Class: class, Rank: rank}, s.now)
	}
}

func (s *simulation) serveTasks(node *simulatedNode, serviceCount int) {
	if serviceCount == 0 {
		// A stalled worker does not look at the queue.
		return
	}
	for node.credit += float64(serviceCount); node.credit > 0; {
		task := node.takeTaskLocked(s.now)
		if task == nil {
			node.credit = 0
			break
		}
		cost := task.Work.(*simulatedRead).cost
		if s.hasRandomCosts {
			cost *= 0.5 + s.random.Float64()
		}
		node.credit -= cost
		task.account.chargeTime(time.Duration(cost * float64(time.Millisecond) / float64(serviceCount)))
		task.account.collection.taskCount--
		task.Work.Execute()
	}
	for _, task := range node.shedTasksLocked(nil, s.now) {
		task.Work.Refuse()
	}
}

// runFor offers one strong read per step, and arrivalCount reads in all. A node serves serviceCount per step.
func (s *simulation) runFor(duration time.Duration, arrivalCount, serviceCount int) simulationResult {
	s.result = simulationResult{}
	for end := s.now + duration; s.now < end; s.now += time.Millisecond {
		for ; s.idleHeavyClientCount > 0; s.idleHeavyClientCount-- {
			s.startRead(Scan)
		}
		for index := range arrivalCount {
			if s.areAllStrong || !s.areAllBounded && index == 0 {
				s.startRead(Strong)
			} else {
				s.startRead(Light)
			}
		}
		for _, node := range s.nodes {
			s.serveTasks(node, serviceCount)
		}
	}
	return s.result
}
