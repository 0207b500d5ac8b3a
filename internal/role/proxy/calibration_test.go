package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/search/recall"
)

func addAudits(c *calibrator, auditCount int, lossAtMinEffort float32, now time.Duration) {
	for range auditCount {
		losses := []float32{lossAtMinEffort, 0, 0, 0}
		c.addAudit(&seguepb.RecallAudit{ClassId: 1, Effort: 8, Losses: losses, IsBusy: true}, now)
	}
}

func TestProxyCalibratesItselfUnderALeaderThatSendsNoCalibration(t *testing.T) {
	var c calibrator
	c.applyCalibration(nil, 0)
	require.Equal(t, ivf.DefaultEffort, recall.GetEffort(c.findClass(1)))
	addAudits(&c, 100, 0, 0)
	c.fillReport(&seguepb.NodeReport{DirectiveRevision: 1}, 0)
	c.applyCalibration(nil, 0)
	require.Equal(t, recall.MinEffort, recall.GetEffort(c.findClass(1)))
	c.expireClasses(recall.IdleTimeout)
	require.Nil(t, c.findClass(1))
}

func TestProxyThatHasLostItsLeaderLowersNoEffort(t *testing.T) {
	var c calibrator
	c.applyCalibration(&seguepb.EffortCalibration{}, 0)
	addAudits(&c, 100, 0, calibrationLeaderTimeout)
	require.Equal(t, ivf.DefaultEffort, recall.GetEffort(c.findClass(1)))
}

func TestProxyChangesTheLeadersEffortOnlyWhileItCannotReport(t *testing.T) {
	var c calibrator
	received := &seguepb.EffortCalibration{Version: 4, Classes: []*seguepb.ClassEffort{{ClassId: 1, Effort: 5}}}
	c.applyCalibration(received, 0)
	addAudits(&c, 10, 0.5, time.Second)
	require.EqualValues(t, 5, c.findClass(1).GetEffort())
	report := &seguepb.NodeReport{DirectiveRevision: 1}
	c.fillReport(report, time.Second)
	require.Len(t, report.GetRecallAudits(), 10)
	require.Nil(t, report.GetEffortCalibration())

	addAudits(&c, 10, 0.5, time.Second+calibrationLeaderTimeout)
	require.EqualValues(t, 6, c.findClass(1).GetEffort())
	firstReport := &seguepb.NodeReport{}
	c.fillReport(firstReport, time.Minute)
	require.EqualValues(t, 6, firstReport.GetEffortCalibration().GetClasses()[0].GetEffort())

	c.applyCalibration(received, time.Minute)
	require.EqualValues(t, 5, c.findClass(1).GetEffort())
}
