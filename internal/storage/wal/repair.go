package wal

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	// repairTimeout bounds the repair of one log, which reads all of its unflushed chunks.
	repairTimeout = 10 * time.Minute
	// repairOwnerTimeout is how long a repair waits for the log to get an owner.
	repairOwnerTimeout = 20 * time.Second
	// restorationDelay is the time after a preview at which the owner stores the faulty chunks that it has in memory.
	// A repair that follows its preview directly comes first, and reports them.
	restorationDelay = time.Second
)

// replacement is the chunk that takes the key of a faulty one.
type replacement struct {
	fault  Fault
	data   []byte
	remedy string
	// losesData is set unless data is known to have every record of the original.
	losesData bool
	// lostCollectionIDs is nil unless the collections of the lost records are known.
	lostCollectionIDs []uint64
}

// RepairLog returns the log's unflushed chunks that are missing or damaged, each with what a repair
// saves of it, and the other objects whose request IDs are lost. Given plan, a nonempty earlier result, it also applies
// the remedies, and returns when the owner serves again.
// That call fails if it would lose other data than planned, and is not retried.
func (c *Client) RepairLog(ctx context.Context, log uint32, plan []*seguepb.Damage) ([]*seguepb.Damage, error) {
	state, request := c.getLog(log), &seguepb.RepairLogRequest{Log: log, Apply: len(plan) > 0}
	ctx = planDigestHeader.addValue(ctx, digestLosses(plan))
	for deadline := time.Now().Add(repairOwnerTimeout); ; {
		route := state.route.Load()
		response, err := callOwner(ctx, state, route, repairTimeout, seguepb.LogClient.RepairLog, request)
		if err == nil {
			return response.GetDamages(), nil
		}
		if request.Apply {
			return nil, fmt.Errorf("repair log %d, whose chunks may be replaced in part: %w", log, err)
		}
		if time.Now().After(deadline) || !syncutil.Sleep(ctx, maxRetryDelay) {
			return nil, fmt.Errorf("repair log %d: %w", log, errors.Join(ctx.Err(), err))
		}
	}
}

// digestLosses identifies the remedies that lose data. It returns "" if there is none.
func digestLosses(damages []*seguepb.Damage) string {
	var description []byte
	for _, damage := range damages {
		if damage.GetLosesData() {
			description = fmt.Appendf(description, "%q%q%q", damage.GetKey(), damage.GetProblem(), damage.GetRemedy())
		}
	}
	if description == nil {
		return ""
	}
	return fmt.Sprintf("%x", sha256.Sum256(description))
}

// checkPlan fails if damages has other losses than the plan of the call.
func checkPlan(ctx context.Context, damages []*seguepb.Damage) error {
	planned, actual := planDigestHeader.listValues(ctx), digestLosses(damages)
	if len(planned) > 0 && actual != "" && actual != planned[0] {
		return errors.New("the damage has changed since the plan, so no lost chunk is replaced")
	}
	return nil
}

// RepairLog implements seguepb.LogServer.
func (s *Server) RepairLog(ctx context.Context, request *seguepb.RepairLogRequest) (*seguepb.RepairLogResponse, error) {
	term, err := s.waitForTerm(ctx, request.GetLog(), getActiveStage)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(term.ctx, cancel)()
	run := term.previewRepair
	if request.GetApply() {
		run = term.applyRepair
	}
	damages, err := run(ctx)
	if err != nil {
		return nil, newUnavailableError(request.GetLog(), err)
	}
	lostIDs, err := term.repairLostRequestIDs(ctx, request.GetApply())
	if err != nil {
		return nil, newUnavailableError(request.GetLog(), err)
	}
	return &seguepb.RepairLogResponse{Damages: append(damages, lostIDs...)}, nil
}

// previewRepair applies no remedy, but schedules those that need no operator.
func (t *term) previewRepair(ctx context.Context) ([]*seguepb.Damage, error) {
	faults, err := t.findFaults(ctx, firstSequence, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	t.mutex.Lock()
	tailStart := t.tail.start
	t.mutex.Unlock()
	if index := slices.IndexFunc(faults, func(fault Fault) bool { return fault.Sequence >= tailStart }); index >= 0 {
		time.AfterFunc(
			restorationDelay,
			func() { t.requestAudit(faults[index].Sequence, faults[len(faults)-1].Sequence+1) },
		)
	}
	replacements, err := t.planReplacements(ctx, faults)
	return describeReplacements(t.bucket.log, replacements), err
}

func (t *term) applyRepair(ctx context.Context) ([]*seguepb.Damage, error) {
	if err := t.audit.slot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer t.audit.slot.Release(1)
	restored, err := t.auditChunks(ctx, firstSequence, math.MaxUint64)
	damage := t.audit.damage.Load()
	if err != nil || damage == nil {
		return restored, err
	}
	// This starts the periodic audits, so the log resumes even if this call ends before replaceFaults.
	t.requestAudit(damage.faults[0].Sequence, damage.faults[0].Sequence+1)
	// Each replica that serves sees a refusal within this time, and discards what it applied of a lost chunk.
	if !syncutil.Sleep(ctx, damage.foundAt+MaxStaleness-t.config.Clock()) {
		return nil, ctx.Err()
	}
	replacements, err := t.planReplacements(ctx, damage.faults)
	damages := describeReplacements(t.bucket.log, replacements)
	if err == nil {
		err = checkPlan(ctx, damages)
	}
	if err == nil {
		err = t.writeReplacements(ctx, replacements)
	}
	if err != nil {
		return nil, err
	}
	t.replaceFaults(firstSequence, math.MaxUint64, nil)
	return append(damages, restored...), nil
}

// planReplacements returns one replacement for each fault, in the same order.
func (t *term) planReplacements(ctx context.Context, faults []Fault) ([]replacement, error) {
	replacements := make([]replacement, len(faults))
	for i, fault := range slices.Backward(faults) {
		var successor *chunk.Index
		var err error
		if i+1 < len(faults) && faults[i+1].Sequence == fault.Sequence+1 {
			successor, err = chunk.DecodeIndex(replacements[i+1].data)
		} else {
			successor, err = t.bucket.readOptionalIndex(ctx, fault.Sequence+1)
		}
		if err != nil {
			return nil, err
		}
		if successor == nil {
			// This term writes the next chunk.
			successor = &chunk.Index{Identity: t.makeIdentity(fault.Sequence + 1), Type: chunk.Data}
		}
		var isInMemory bool
		replacements[i], isInMemory = t.planRestoration(fault)
		if !isInMemory {
			replacements[i], err = t.bucket.planCopy(ctx, fault, successor)
		}
		if err == nil && replacements[i].data == nil {
			replacements[i], err = t.bucket.planSalvage(ctx, fault, successor)
		}
		if err != nil {
			return nil, err
		}
	}
	return replacements, nil
}

// planRestoration encodes a faulty chunk again, if the tail has it.
func (t *term) planRestoration(fault Fault) (planned replacement, isInMemory bool) {
	t.mutex.Lock()
	isInMemory = fault.Sequence >= t.tail.start
	var remembered tailChunk
	if isInMemory {
		remembered = t.tail.chunks[fault.Sequence-t.tail.start]
	}
	requestIDs := t.requests.findChunkIDs(fault.Sequence)
	t.mutex.Unlock()
	identity := t.makeIdentity(fault.Sequence)
	if fault.Sequence < t.fenceSequence {
		identity.OwnerNonce = remembered.inheritedNonce
	}
	return replacement{
		fault: fault, data: encodeReplacement(identity, requestIDs, remembered.records),
		remedy: fmt.Sprintf("all of its %d rows are saved from the owner's memory", countRows(remembered.records)),
	}, isInMemory
}

// planSalvage keeps the sections of a faulty chunk whose checksums are valid.
func (b bucketLog) planSalvage(ctx context.Context, fault Fault, successor *chunk.Index) (replacement, error) {
	object, _, err := b.readChunkObject(ctx, catalog.FormatChunkKey(b.log, fault.Sequence), fault.Sequence)
	if ignoreDamage(err) != nil {
		return replacement{}, err
	}
	index, err := chunk.DecodeIndex(object)
	if err != nil || b.checkLocation(index, fault.Sequence) != nil || checkSuccessor(index, successor) != nil {
		return b.planPlaceholder(ctx, fault, successor)
	}
	var records []*seguepb.LogRecord
	lostRowCounts := map[uint64]int{}
	for _, section := range index.Sections {
		data := object[min(section.Offset, len(object)):min(section.Offset+section.Length, len(object))]
		sectionRecords, err := chunk.DecodeSection(section, data)
		if err != nil {
			lostRowCounts[section.CollectionID] += section.RowCount
		}
		records = append(records, sectionRecords...)
	}
	remedy := fmt.Sprintf("%d of its rows are saved", countRows(records))
	lostIDs := slices.Sorted(maps.Keys(lostRowCounts))
	for _, collectionID := range lostIDs {
		rowCount := lostRowCounts[collectionID]
		remedy += fmt.Sprintf("; %d written or deleted rows of collection %d are lost", rowCount, collectionID)
	}
	// The IDs of the lost requests stay too. Their collections' loss marks give a replay other IDs.
	data := encodeReplacement(index.Identity, index.RequestIDs, records)
	return replacement{fault, data, remedy, lostIDs != nil, lostIDs}, nil
}

// FindLostCollections returns a function that reports whether the remedies in a result of RepairLog can lose records of
// a collection.
func FindLostCollections(
	ctx context.Context, store objstore.Store, log uint32, damages []*seguepb.Damage,
) (isAffected func(collectionID uint64) bool, _ error) {
	bucket := bucketLog{store, catalog.New(store), log}
	var lostIDs []uint64
	for _, damage := range damages {
		if !damage.GetLosesData() {
			continue
		}
		sequence, err := catalog.ParseChunkKey(damage.GetKey())
		if err != nil {
			return nil, err
		}
		successor, err := bucket.readOptionalIndex(ctx, sequence+1)
		if err != nil {
			return nil, err
		}
		planned, err := bucket.planSalvage(
			ctx,
			Fault{Sequence: sequence},
			cmp.Or(successor, &chunk.Index{Type: chunk.Fence}),
		)
		if err != nil || planned.lostCollectionIDs == nil {
			return func(uint64) bool { return true }, err
		}
		lostIDs = append(lostIDs, planned.lostCollectionIDs...)
	}
	return func(collectionID uint64) bool { return slices.Contains(lostIDs, collectionID) }, nil
}

// planPlaceholder replaces a chunk of which nothing is known. The nonce makes its successor valid.
func (b bucketLog) planPlaceholder(ctx context.Context, fault Fault, successor *chunk.Index) (replacement, error) {
	predecessor, err := b.readOptionalIndex(ctx, fault.Sequence-1)
	remedy := "its writes and deletes are lost, unless they were flushed; every other chunk is saved"
	wasFence := predecessor != nil && predecessor.Type != chunk.Fence && checkSuccessor(predecessor, successor) != nil
	if wasFence {
		remedy = "it was a fence, so every acknowledged write of its owner is saved"
	}
	identity := chunk.Identity{Log: b.log, Sequence: fault.Sequence, OwnerNonce: successor.OwnerNonce}
	return replacement{fault, encodeReplacement(identity, nil, nil), remedy, !wasFence, nil}, err
}

// encodeReplacement returns a fence if records is empty, since the lost chunk may have been one.
func encodeReplacement(identity chunk.Identity, requestIDs []chunk.RequestID, records []*seguepb.LogRecord) []byte {
	if len(records) == 0 {
		return chunk.EncodeFence(identity)
	}
	// EncodeData stores the positions in its arguments, and readers share the records of the tail.
	copies := make([]*seguepb.LogRecord, len(records))
	for i, record := range records {
		copies[i] = proto.CloneOf(record)
	}
	data, _ := chunk.EncodeData(identity, requestIDs, copies)
	return data
}

func countRows(records []*seguepb.LogRecord) (rowCount int) {
	for _, record := range records {
		rowCount += int(record.GetRowCount())
	}
	return rowCount
}

// writeReplacements stores each replacement, after a copy of the object that it replaces.
func (t *term) writeReplacements(ctx context.Context, replacements []replacement) error {
	store := t.bucket.store
	return runParallel(ctx, len(replacements), func(ctx context.Context, i int) error {
		planned := replacements[i]
		key := catalog.FormatChunkKey(t.bucket.log, planned.fault.Sequence)
		etag, err := catalog.QuarantineObject(ctx, store, key)
		if err != nil {
			return err
		}
		if etag != "" && errors.Is(planned.fault.Err, objstore.ErrNotFound) {
			return fmt.Errorf("%s has been put back since the audit", key)
		}
		if _, err := objstore.Write(ctx, store, key, planned.data, objstore.PutOptions{IfMatch: etag}); err != nil {
			return fmt.Errorf("replace %s: %w", key, err)
		}
		t.logger.Warn("replaced a chunk", "key", key, "error", planned.fault.Err, "remedy", planned.remedy)
		return nil
	})
}

func describeReplacements(log uint32, replacements []replacement) (damages []*seguepb.Damage) {
	for _, planned := range replacements {
		damage := describeFault(log, planned.fault, planned.remedy)
		damage.LosesData = planned.losesData
		damages = append(damages, damage)
	}
	return damages
}

func describeFault(log uint32, fault Fault, remedy string) *seguepb.Damage {
	problem := fault.Err.Error()
	if errors.Is(fault.Err, objstore.ErrNotFound) {
		problem = "the chunk is missing"
	}
	return &seguepb.Damage{Key: catalog.FormatChunkKey(log, fault.Sequence), Problem: problem, Remedy: remedy}
}
