package history

import "time"

// The classes of requests.
const (
	ClassWrite       = "writes"
	ClassStrongRead  = "strong reads"
	ClassBoundedRead = "bounded reads"
)

// Classes lists the classes in the order of reports.
var Classes = []string{ClassWrite, ClassStrongRead, ClassBoundedRead}

// ClassCounts counts the requests of a class by outcome.
type ClassCounts struct {
	SucceededCount, RefusedCount, UnknownCount int
	// FirstFailure is nil if every request succeeded.
	FirstFailure *Operation
	// activeSeconds holds the seconds in which a request succeeded.
	activeSeconds map[time.Duration]bool
}

// GetTotal returns the number of requests.
func (c *ClassCounts) GetTotal() int { return c.SucceededCount + c.RefusedCount + c.UnknownCount }

// CountClasses counts the requests that were called in [start, end).
func CountClasses(operations []*Operation, start, end time.Duration) map[string]*ClassCounts {
	classes := map[string]*ClassCounts{}
	for _, class := range Classes {
		classes[class] = &ClassCounts{activeSeconds: map[time.Duration]bool{}}
	}
	for _, operation := range operations {
		var counts *ClassCounts
		switch {
		case operation.Call < start || operation.Call >= end || operation.Snapshot != "" || !operation.IsRead() && !operation.IsWrite():
			continue
		case operation.Uncounted:
			continue
		case operation.IsWrite():
			counts = classes[ClassWrite]
		case operation.Strong:
			counts = classes[ClassStrongRead]
		default:
			counts = classes[ClassBoundedRead]
		}
		switch operation.Outcome {
		case Succeeded:
			counts.SucceededCount++
			counts.activeSeconds[operation.Return.Truncate(time.Second)] = true
			continue
		case Refused:
			counts.RefusedCount++
		default:
			counts.UnknownCount++
		}
		if counts.FirstFailure == nil {
			counts.FirstFailure = operation
		}
	}
	return classes
}

// checkLiveness requires most requests of each class to succeed. Clients that wait for a timeout send
// few requests, so it also requires a success in most of the seconds in which writers were active.
func checkLiveness(report *Report, operations []*Operation) {
	report.Classes = CountClasses(operations, minTime, maxTime)
	start, end := maxTime, minTime
	for _, operation := range operations {
		if operation.IsWrite() && !operation.Uncounted {
			start, end = min(start, operation.Call), max(end, operation.Return)
		}
	}
	for _, class := range Classes {
		if counts := report.Classes[class]; 2*counts.SucceededCount <= counts.GetTotal() {
			report.addViolation(
				RuleLiveness,
				"%d of %d %s succeeded, expected more than half",
				counts.SucceededCount,
				counts.GetTotal(),
				class,
			)
		} else if secondCount := int((end - start) / time.Second); start < end && 2*len(counts.activeSeconds) < secondCount {
			report.addViolation(
				RuleLiveness,
				"%s succeeded in %d of %d seconds, expected at least half",
				class,
				len(counts.activeSeconds),
				secondCount,
			)
		}
	}
}
