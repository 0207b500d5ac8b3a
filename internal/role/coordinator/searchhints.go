package coordinator

import (
	"bytes"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

// The proxies and query nodes pass the efforts and the filter uses to the next leader. After a restart of all nodes,
// only etcd has them. Their loss costs processor time, and changes no answer's correctness
// (journal/search/cold-traffic.md).
const (
	searchHintsValueName = "search-hints"
	searchHintsInterval  = 2 * time.Second
	// etcd keeps every revision until it compacts, so the writes are limited to 1 KB/s.
	searchHintsDelayPerByte = time.Millisecond
	// maxSearchHintBytes holds recall.MaxClassCount classes, and the uses of about 1,000 collections.
	maxSearchHintBytes = 256 << 10
)

// restoreSearchHints precedes the first session.
func (t *term) restoreSearchHints(ctx context.Context) {
	hints := &seguepb.SearchHints{}
	data, err := t.registry.GetValue(ctx, searchHintsValueName)
	if err == nil {
		err = proto.Unmarshal(data, hints)
	}
	if err != nil {
		t.logger.Warn("cannot read the search hints from etcd; learning them again", "error", err)
		return
	}
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.efforts.RestoreCalibration(hints.GetEffortCalibration())
	s.mergeFilterUsesLocked(&seguepb.NodeReport{FilterUses: hints.GetFilterUses()}, time.Now())
}

// getSearchHints omits the uses of the collections that exceed maxSearchHintBytes.
func (s *scheduler) getSearchHints() *seguepb.SearchHints {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hints := &seguepb.SearchHints{
		EffortCalibration: s.efforts.GetCalibration(), FilterUses: map[uint64]*seguepb.FilterUses{},
	}
	remainingBytes := maxSearchHintBytes - proto.Size(hints)
	for _, id := range s.collectionIDs {
		if uses := s.collections[id].filterUses; uses != nil && remainingBytes > 0 {
			hints.FilterUses[id] = uses
			remainingBytes -= proto.Size(uses)
		}
	}
	return hints
}

// storeSearchHints writes each change of the hints until the term ends.
func (t *term) storeSearchHints() {
	var stored []byte
	for delay := searchHintsInterval; syncutil.Sleep(t.ctx, delay); {
		data, err := proto.MarshalOptions{Deterministic: true}.Marshal(t.scheduler.getSearchHints())
		if delay = searchHintsInterval; err != nil || bytes.Equal(data, stored) {
			continue
		}
		// storeAssignments reports an outage of etcd.
		if t.registry.PutValue(t.ctx, searchHintsValueName, data) == nil {
			stored, delay = data, max(delay, time.Duration(len(data))*searchHintsDelayPerByte)
		}
	}
}
