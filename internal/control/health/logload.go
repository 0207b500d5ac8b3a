package health

import "time"

const (
	// handoverTimeout is how soon around a log's move its ejected owner must recover for the log to be the suspect.
	handoverTimeout = 10 * time.Second
	// The hold doubles with each further move that a log has caused, unless it has stayed for twice its last hold.
	minLogHold, maxLogHold = 2 * time.Minute, 16 * time.Minute
)

// LogLoad keeps a log from moving on because of its own load. A probe waits behind a node's work, so a log that
// saturates its owner makes each owner look slower than its idle peers. The sign is an ejected owner that is fast as
// soon as the log has left it. The next owner may then be about as slow for a while, which is the log's hold.
type LogLoad struct {
	previousOwner *Latency
	// delay was that of previousOwner at moveTime.
	delay    time.Duration
	moveTime time.Time
	hold     time.Duration
	// hasOwnerRecovered is set once previousOwner was fast within handoverTimeout of moveTime.
	hasOwnerRecovered bool
	// hasSlowedSuccessor is set once another owner was slow during the hold.
	hasSlowedSuccessor bool
}

// RecordEjection records that the log has moved because owner is ejected.
func (l *LogLoad) RecordEjection(owner *Latency, now time.Time) {
	hold := minLogHold
	if l.hasSlowedSuccessor && now.Sub(l.moveTime) < 2*l.hold {
		hold = min(2*l.hold, maxLogHold)
	}
	*l = LogLoad{previousOwner: owner, delay: owner.ejectionDelay, moveTime: now, hold: hold}
}

// ExcuseOwner lets the next call of EjectSlowNodes attribute a part of owner's delay to the log.
func (l *LogLoad) ExcuseOwner(owner *Latency, now time.Time) {
	if !l.isHeld(now) || owner == l.previousOwner {
		return
	}
	recoveryDelay := l.previousOwner.recoveryTime.Sub(l.moveTime)
	l.hasOwnerRecovered = l.hasOwnerRecovered ||
		l.previousOwner.slowStartTime.IsZero() && recoveryDelay.Abs() < handoverTimeout
	l.hasSlowedSuccessor = l.hasSlowedSuccessor || l.hasOwnerRecovered && owner.isExcused
	owner.excusedDelay = max(owner.excusedDelay, slowFactor*l.delay)
}

func (l *LogLoad) isHeld(now time.Time) bool {
	elapsed := now.Sub(l.moveTime)
	return elapsed < l.hold && (l.hasOwnerRecovered || elapsed < handoverTimeout)
}

// PreventsBalancing reports whether a move for balance would only make another node slow.
func (l *LogLoad) PreventsBalancing(now time.Time) bool { return l.hasSlowedSuccessor && l.isHeld(now) }
