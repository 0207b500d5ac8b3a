package proxy

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/search/recall"
)

// calibrationLeaderTimeout is the time without a report after which a proxy evaluates its own audits.
const calibrationLeaderTimeout = 2 * time.Second

// calibrator has the efforts in use. They are the leader's, so that all proxies return the same pages. While there is
// no leader, or one that predates calibrations, the proxy continues the last calibration with its own audits. Only
// the leader learns of all writes, so a proxy that has lost it lowers no effort.
type calibrator struct {
	// efforts is indexed by class ID.
	efforts atomic.Pointer[map[uint64]*seguepb.ClassEffort]

	mutex sync.Mutex
	// current is the source of efforts, and received is the calibration of the last directive.
	current, received *seguepb.EffortCalibration
	// local is nil while the leader evaluates the audits.
	local            *recall.Controller
	unreportedAudits []*seguepb.RecallAudit
	reportTime       time.Duration
}

// findClass returns nil for a class that has the default effort and is not settled.
func (c *calibrator) findClass(classID uint64) *seguepb.ClassEffort {
	if efforts := c.efforts.Load(); efforts != nil {
		return (*efforts)[classID]
	}
	return nil
}

func (c *calibrator) installLocked(calibration *seguepb.EffortCalibration) {
	if calibration == c.current {
		return
	}
	efforts := make(map[uint64]*seguepb.ClassEffort, len(calibration.GetClasses()))
	for _, class := range calibration.GetClasses() {
		efforts[class.GetClassId()] = class
	}
	c.current = calibration
	c.efforts.Store(&efforts)
}

// applyCalibration takes NodeDirective.effort_calibration.
func (c *calibrator) applyCalibration(calibration *seguepb.EffortCalibration, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.received = calibration
	c.followLeaderLocked(now)
}

func (c *calibrator) followLeaderLocked(now time.Duration) {
	if c.received != nil {
		c.local, c.reportTime = nil, now
		c.installLocked(c.received)
	}
}

// fillReport offers the efforts in use until the stream's first directive, and then passes on the audits.
func (c *calibrator) fillReport(report *seguepb.NodeReport, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if report.GetDirectiveRevision() == 0 {
		report.EffortCalibration = c.current
		return
	}
	report.RecallAudits, c.unreportedAudits = c.unreportedAudits, nil
	c.followLeaderLocked(now)
}

func (c *calibrator) addAudit(audit *seguepb.RecallAudit, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.received != nil && now-c.reportTime < calibrationLeaderTimeout {
		c.unreportedAudits = append(c.unreportedAudits, audit)
		return
	}
	if c.local == nil {
		c.local = recall.NewController()
		c.local.MergeCalibration(c.current, now)
	}
	if c.local.AddAudit(audit, now); c.received == nil {
		// The proxies of such a leader disagree on the efforts anyway.
		c.local.RecordWrites([]uint64{audit.GetCollectionId()}, now)
	}
	c.installLocked(c.local.GetCalibration())
}

func (c *calibrator) expireClasses(now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.local != nil {
		c.local.ExpireClasses(now, func(uint64) bool { return c.received != nil })
		c.installLocked(c.local.GetCalibration())
	}
}
