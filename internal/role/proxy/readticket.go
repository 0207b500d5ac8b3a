package proxy

import (
	"container/heap"
	"time"
)

type ticketState uint8

const (
	ticketIdle ticketState = iota
	ticketWaiting
	ticketRunning
	// ticketRefused and ticketExpired end a wait without a turn.
	ticketRefused
	ticketExpired
)

// queueTicket is the state of one read in a readQueue, whose mutex guards it until waiter is notified.
type queueTicket struct {
	waiter     ticketWaiter
	state      ticketState
	isDeferred bool
	// exceedsShare is set if the collection has half of Config.MaxConcurrentReads, or the client's connection is nearly full.
	// The rest of either is for the calls that are no excess.
	exceedsShare bool
	// index is the position in heap, and sequence the order of arrival.
	heap     *ticketHeap
	index    int
	sequence uint64
	// dueTime is the arrival time plus the deferral. turnTime is when a read that has waited got its turn.
	deadline, dueTime, turnTime time.Duration
}

// ticketWaiter is notified under the queue's mutex, and must not block.
type ticketWaiter interface{ notifyWaitEnd() }

func (t *queueTicket) endWait(state ticketState) {
	if t.state = state; t.waiter != nil {
		t.waiter.notifyWaitEnd()
	}
}

// ticketHeap orders the waiting reads by dueTime. It implements heap.Interface.
type ticketHeap struct {
	tickets         []*queueTicket
	undeferredCount int
}

func (h *ticketHeap) Len() int { return len(h.tickets) }

func (h *ticketHeap) Less(leftIndex, rightIndex int) bool {
	left, right := h.tickets[leftIndex], h.tickets[rightIndex]
	return left.dueTime < right.dueTime || left.dueTime == right.dueTime && left.sequence < right.sequence
}

func (h *ticketHeap) Swap(leftIndex, rightIndex int) {
	h.tickets[leftIndex], h.tickets[rightIndex] = h.tickets[rightIndex], h.tickets[leftIndex]
	h.tickets[leftIndex].index, h.tickets[rightIndex].index = leftIndex, rightIndex
}

func (h *ticketHeap) Push(value any) {
	ticket := value.(*queueTicket)
	ticket.state, ticket.heap, ticket.index = ticketWaiting, h, len(h.tickets)
	h.tickets = append(h.tickets, ticket)
	if !ticket.isDeferred {
		h.undeferredCount++
	}
}

func (h *ticketHeap) Pop() any {
	lastIndex := len(h.tickets) - 1
	ticket := h.tickets[lastIndex]
	h.tickets[lastIndex], h.tickets, ticket.state = nil, h.tickets[:lastIndex], ticketIdle
	if !ticket.isDeferred {
		h.undeferredCount--
	}
	return ticket
}

// takeOldest removes ticketCount of the tickets that are not deferred.
func (h *ticketHeap) takeOldest(ticketCount int) (oldest []*queueTicket) {
	var deferred []*queueTicket
	for len(oldest) < ticketCount {
		if ticket := heap.Pop(h).(*queueTicket); ticket.isDeferred {
			deferred = append(deferred, ticket)
		} else {
			oldest = append(oldest, ticket)
		}
	}
	for _, ticket := range deferred {
		heap.Push(h, ticket)
	}
	return oldest
}

func (h *ticketHeap) refuseOldest(refusalCount int) {
	for _, ticket := range h.takeOldest(refusalCount) {
		ticket.endWait(ticketRefused)
	}
}
