package proxy

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/search/recall"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// newAuditedReader returns a reader of a collection with a codebook, under a leader that evaluates the audits.
func newAuditedReader(t *testing.T, mock *mockNode) (*reader, *milvusapi.Collection) {
	r := newTestReader(t, Config{}, makeCollection([]*mockNode{mock}))
	files, err := filecache.New(t.TempDir(), objstore.NewMemory(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	r.router.codebooks.files = files
	collection := makeCollection([]*mockNode{mock})
	collection.Collection.Codebooks = []*seguepb.CodebookReference{
		{Id: 9, FieldId: 101, Active: true, File: &seguepb.FileReference{Key: "absent"}},
	}
	r.router.applyRouting(&seguepb.Routing{Collections: []*milvusapi.Collection{collection}}, 1)
	r.auditor.applyCalibration(&seguepb.EffortCalibration{}, readClock()+time.Hour)
	return r, collection
}

func TestAuditedClassGetsTheEffortOfTheCalibration(t *testing.T) {
	mock := startNodes(t, 1)[0]
	r, collection := newAuditedReader(t, mock)
	_, err := r.Search(t.Context(), collection, makeSearch(0, 5, 3, 4))
	require.NoError(t, err)
	report := &seguepb.NodeReport{DirectiveRevision: 1}
	require.Eventually(t, func() bool {
		r.auditor.fillReport(report, readClock()+time.Hour)
		return len(report.GetRecallAudits()) > 0
	}, testTimeout, time.Millisecond)
	audit := report.GetRecallAudits()[0]
	require.Equal(t, make([]float32, 4), audit.GetLosses())
	require.Zero(t, r.router.table.Load().byID[1].latencies[heavyRead].estimate.Load())

	require.Eventually(t, func() bool {
		_, isGranted := r.auditor.budget.TryAcquire(&recall.Account{}, nil, 1, readClock())
		return isGranted
	}, testTimeout, time.Millisecond, "the grant prevents further audits")
	r.auditor.applyCalibration(&seguepb.EffortCalibration{
		Classes: []*seguepb.ClassEffort{{ClassId: audit.GetClassId(), Effort: 6}},
	}, readClock())
	iteratorPage := makeSearch(0, 5, 3)
	iteratorPage.MinDistance = new(float32(0))
	for request, expectedEffort := range map[*milvusapi.SearchRequest]uint32{
		makeSearch(0, 10, 7): 6, makeSearch(0, 100, 7): 0, iteratorPage: 0,
	} {
		_, err = r.Search(t.Context(), collection, request)
		require.NoError(t, err)
		require.Equal(t, expectedEffort, mock.lastRequest.Load().GetSearch().GetEffort())
	}
}

func TestOnlyAnAuditThatCanLowerAnEffortStartsDuringABacklog(t *testing.T) {
	for name, test := range map[string]struct {
		effort                       uint32
		isBusy, isSettled, isAudited bool
	}{
		"not busy":      {effort: 8},
		"lowest effort": {effort: 5, isBusy: true, isSettled: true},
		"settled":       {effort: 8, isBusy: true, isSettled: true, isAudited: true},
		"unsettled":     {effort: 8, isBusy: true, isAudited: true},
	} {
		mock := startNodes(t, 1)[0]
		// An audit that has started keeps its grant.
		mock.setHook(dropResponse)
		r, collection := newAuditedReader(t, mock)
		search := &read{reader: r, readPlan: planSearch(collection, makeSearch(0, 10, 3))}
		search.admittedRoute = r.router.table.Load().byID[1]
		classID := search.computeClassID(computePoolID(1, collection.GetCollection().GetCodebooks()[0]))
		r.auditor.applyCalibration(&seguepb.EffortCalibration{
			Classes: []*seguepb.ClassEffort{{ClassId: classID, Effort: test.effort, IsSettled: test.isSettled}},
		}, readClock())
		if test.isBusy {
			r.auditor.findAccount(classID, 1).AddSearch(1000, time.Second, r.auditor.findClass(classID))
		}
		search.getQueue().backlogStart.Store(int64(-minBacklogAge))
		search.selectCalibratedEffort()
		for range 200 {
			search.startAudit(r.auditor.findAccount(classID, search.poolID), 0, 1, false)
		}
		_, isIdle := r.auditor.budget.TryAcquire(&recall.Account{}, nil, 1, readClock())
		require.Equal(t, test.isAudited, !isIdle, name)
	}
}

func TestExactAnswerStartsNoAuditSearch(t *testing.T) {
	for _, effort := range []ivf.Effort{recall.MinEffort, ivf.DefaultEffort} {
		mock := startNodes(t, 1)[0]
		r, collection := newAuditedReader(t, mock)
		search := &read{reader: r, readPlan: planSearch(collection, makeSearch(0, 10, 3))}
		search.admittedRoute = r.router.table.Load().byID[1]
		classID := search.computeClassID(computePoolID(1, collection.GetCollection().GetCodebooks()[0]))
		r.auditor.applyCalibration(&seguepb.EffortCalibration{
			Classes: []*seguepb.ClassEffort{{ClassId: classID, Effort: uint32(effort)}},
		}, readClock()+time.Hour)
		// An audit that has started keeps its grant.
		mock.setHook(dropResponse)
		search.selectCalibratedEffort()
		search.finishClassifiedSearch(time.Millisecond, true)
		_, isIdle := r.auditor.budget.TryAcquire(&recall.Account{}, nil, 1, readClock())
		require.True(t, isIdle, "effort %d", effort)
		report := &seguepb.NodeReport{DirectiveRevision: 1}
		if r.auditor.fillReport(report, readClock()); effort == recall.MinEffort {
			require.Equal(t, []float32{0}, report.GetRecallAudits()[0].GetLosses())
		} else {
			require.Empty(t, report.GetRecallAudits())
		}
	}
}
