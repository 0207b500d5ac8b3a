package scheduler

import (
	"math/rand/v2"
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
	// spareReads and refused save allocations.
	spareReads []*simulatedRead
	refused    []*Task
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
	tasks       []Task
}

// simulationResult counts the reads that have ended in a period. Only heavyCount includes the class Scan.
type simulationResult struct {
	completedCount, refusedCount, refusedStrongCount, heavyCount int
	// delayCounts has the number of completed reads for each delay in milliseconds.
	delayCounts []int
}

func (r simulationResult) getDelay(quantile float64) time.Duration {
	milliseconds := -1
	for remaining := int(quantile * float64(r.completedCount)); remaining > 0; remaining -= r.delayCounts[milliseconds] {
		milliseconds++
	}
	return time.Duration(milliseconds) * time.Millisecond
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
	if r.openCount > 0 {
		return
	}
	s, result := r.simulation, &r.simulation.result
	s.spareReads = append(s.spareReads, r)
	switch {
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
		result.delayCounts[(s.now-r.arrivalTime).Milliseconds()]++
	}
}

func (s *simulation) startRead(class Class) {
	if len(s.spareReads) == 0 {
		s.spareReads = append(s.spareReads, &simulatedRead{simulation: s, tasks: make([]Task, len(s.nodes))})
	}
	read := s.spareReads[len(s.spareReads)-1]
	s.spareReads = s.spareReads[:len(s.spareReads)-1]
	read.class, read.arrivalTime, read.cost, read.openCount, read.isRefused = class, s.now, 1, len(s.nodes), false
	if s.hasRandomCosts {
		read.cost = s.random.ExpFloat64()
	}
	rank := s.random.Uint32()
	for index, node := range s.nodes {
		read.tasks[index] = Task{Work: read, Class: class, Rank: rank}
		node.Submit(&read.tasks[index], s.now)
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
	s.refused = node.shedTasksLocked(s.refused[:0], s.now)
	for _, task := range s.refused {
		task.Work.Refuse()
	}
}

// runFor offers one strong read per step, and arrivalCount reads in all. A node serves serviceCount per step.
func (s *simulation) runFor(duration time.Duration, arrivalCount, serviceCount int) simulationResult {
	s.result = simulationResult{delayCounts: make([]int, (s.now + duration).Milliseconds())}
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
