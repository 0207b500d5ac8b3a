package writepath

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/wal"
)

// Partial upserts that share a key queue. The head of a queue reads the rows of the waiting writes too, applies their
// patches after its own, and sends each log one chain. See journal/log/partial-upsert.md.

const (
	maxSuccessorCount = 64
	// maxChainRowCount bounds the rows of a write that queues, and those of the successors of one attempt.
	maxChainRowCount = 8192
	// maxChainBytes is the size at which an attempt takes no further successor.
	maxChainBytes = 8 << 20
	// openAttemptCount is the number of a head's attempts that take successors with any keys. After a conflict the owner
	// reserves only the keys of the first attempt, so other keys could make every attempt fail.
	openAttemptCount = 2
	// successorConfirmTimeout bounds the delay that the PING of one client adds to the chain of a nearby head.
	successorConfirmTimeout = 50 * time.Millisecond
)

// joinQueue waits until the write is a head, must run alone, or has no part left that is not logged. It returns nil
// unless the write is a head.
func (o *writeOperation) joinQueue(ctx context.Context) (head *queuedWrite, err error) {
	request, collectionSchema := o.request, o.request.Collection.GetCollection().GetSchema()
	// A write with a TokenTime cannot renew its token.
	canWait := request.Patch != nil && request.CheckKeys == nil && o.template.TokenTime.IsZero()
	if !canWait || request.Rows.Len() > getMaxChainRowCount(collectionSchema) {
		return nil, nil
	}
	for len(o.listUnloggedParts()) > 0 {
		write, keys := &queuedWrite{ctx: ctx, operation: o, role: make(chan queueRole, 1)}, o.selectUnloggedKeys()
		write.partCount, write.hasEveryLog = len(
			o.listUnloggedParts(),
		), len(
			o.parts,
		) == len(
			listLogs(request.Collection),
		)
		for row := range keys.Len() {
			write.keys = append(write.keys,
				queueKey{o.template.CollectionID, o.template.SchemaEpoch, string(keys.Bytes(row))})
		}
		switch o.keyQueues.waitForRole(write) {
		case isHead:
			return write, nil
		case runsAlone:
			return nil, nil
		case isLoggedSuccessor:
			if err := o.appendParts(ctx, write.loggedParts); err != nil {
				return nil, err
			}
		}
	}
	return nil, nil
}

func getMaxChainRowCount(collectionSchema *seguepb.Schema) int {
	return min(maxChainRowCount, max(maxChainBytes/max(schema.CountFixedRowBytes(collectionSchema), 1), 1))
}

// appendChains makes the next attempt of a head's parts, together with the writes that wait behind it. appendParts must
// follow. The tokens of parts precede the call, and so every read of it.
func (o *writeOperation) appendChains(ctx context.Context, head *queuedWrite, parts []*logPart) {
	taken := o.keyQueues.takeWrites(head)
	defer o.keyQueues.returnWrites(taken)
	candidates := o.selectSuccessors(taken, parts)
	if len(candidates) == 0 {
		o.recordChainAttempt(nil)
		return
	}
	rows := newLatestRows(o.mergedRows)
	var reads sync.WaitGroup
	var readError error
	if keys := rows.listAbsentKeys(candidates); keys.Len() > 0 {
		reads.Go(func() {
			var stored column.Batch
			if stored, readError = o.request.Patch.ReadStoredRows(ctx, &keys); readError == nil {
				rows.addRows(stored)
			}
		})
	}
	candidates = listConfirmedWrites(candidates, o.getSuccessorTimeout())
	if reads.Wait(); readError != nil {
		// Each write reports such an error when it runs as a head.
		candidates = nil
	}
	successors := patchRowsInSequence(ctx, rows, candidates)
	o.recordChainAttempt(successors)
	var mutex sync.Mutex
	runForEachPart(parts, true, func(part *logPart) {
		var writes []*queuedWrite
		var requests []*wal.Request
		for _, write := range successors {
			if other := write.operation.findPart(part.request.Log); other != nil && !other.isLogged {
				writes, requests = append(writes, write), append(requests, other.prepareRequest())
			}
		}
		if len(writes) == 0 {
			return
		}
		loggedCount := o.logs.AppendChain(ctx, part.prepareRequest(), requests)
		mutex.Lock()
		defer mutex.Unlock()
		for _, write := range writes[:loggedCount] {
			write.loggedParts = append(write.loggedParts, write.operation.findPart(part.request.Log))
		}
	})
}

// recordChainAttempt counts an attempt, and records the keys of the first.
func (o *writeOperation) recordChainAttempt(successors []*queuedWrite) {
	if o.chainAttemptCount++; o.chainAttemptCount > 1 {
		return
	}
	for _, write := range successors {
		o.successorKeys = append(o.successorKeys, write.operation.selectUnloggedKeys())
	}
}

// selectSuccessors returns the oldest of writes that need only the logs of parts, within the limits of a chain.
func (o *writeOperation) selectSuccessors(writes []*queuedWrite, parts []*logPart) (selected []*queuedWrite) {
	if len(writes) == 0 {
		return nil
	}
	lacksToken := func(other *logPart) bool {
		return !slices.ContainsFunc(parts, func(part *logPart) bool { return part.request.Log == other.request.Log })
	}
	reservedKeys, needsReservedKeys := map[string]bool{}, o.chainAttemptCount >= openAttemptCount
	for _, keys := range append(slices.Clip(o.successorKeys), *o.mergedRows.Keys()) {
		for row := 0; needsReservedKeys && row < keys.Len(); row++ {
			reservedKeys[string(keys.Bytes(row))] = true
		}
	}
	remainingRowCount := getMaxChainRowCount(o.request.Collection.GetCollection().GetSchema())
	for _, write := range writes {
		keys := write.operation.selectUnloggedKeys()
		isEligible := keys.Len() <= remainingRowCount && len(selected) < maxSuccessorCount &&
			!slices.ContainsFunc(write.operation.listUnloggedParts(), lacksToken)
		for row := 0; isEligible && needsReservedKeys && row < keys.Len(); row++ {
			isEligible = reservedKeys[string(keys.Bytes(row))]
		}
		if isEligible {
			selected, remainingRowCount = append(selected, write), remainingRowCount-keys.Len()
		}
	}
	return selected
}

// getSuccessorTimeout admits the clients that are as distant as the head's, or their chains would have no successor. A
// confirmation takes one round trip, or two behind an earlier PING. The head must finish within keyQueueTimeout.
func (o *writeOperation) getSuccessorTimeout() time.Duration {
	return successorConfirmTimeout + min(2*time.Duration(o.confirmNanoseconds.Load()), keyQueueTimeout/2)
}

// listConfirmedWrites returns the writes whose clients still wait. It follows the chain's token, as in acquireTokens.
func listConfirmedWrites(writes []*queuedWrite, timeout time.Duration) []*queuedWrite {
	confirmed := make([]*queuedWrite, len(writes))
	var group sync.WaitGroup
	for index, write := range writes {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(write.ctx, timeout)
			defer cancel()
			if o := write.operation; o.confirmCaller(ctx) == nil &&
				o.announceAttempt(ctx, o.listUnloggedParts()...) == nil {
				confirmed[index] = write
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(confirmed, func(write *queuedWrite) bool { return write == nil })
}

// patchRowsInSequence encodes the rows of each write from those of the previous ones. It omits a write that fails,
// which reports its error when it runs as a head.
func patchRowsInSequence(ctx context.Context, rows *latestRows, writes []*queuedWrite) (successors []*queuedWrite) {
	byteCount, encodingErrors := 0, make([]error, len(writes))
	var encodings sync.WaitGroup
	for _, write := range writes {
		operation, keys := write.operation, write.operation.selectUnloggedKeys()
		patched, err := operation.request.Patch.PatchRows(&keys, rows.selectRows(&keys))
		if err != nil {
			continue
		}
		rows.addRows(patched)
		encodingError := &encodingErrors[len(successors)]
		encodings.Go(func() {
			mutation := record.Mutation{Operation: operation.request.Operation, Rows: patched}
			_, *encodingError = operation.encodeParts(ctx, mutation)
		})
		successors = append(successors, write)
		if byteCount += countDataBytes(patched); byteCount >= maxChainBytes {
			break
		}
	}
	encodings.Wait()
	// The later rows include the patch of a write that cannot be encoded.
	if index := slices.IndexFunc(encodingErrors, func(err error) bool { return err != nil }); index >= 0 {
		return successors[:index]
	}
	return successors
}

// latestRows has the whole row of each key, after the patches of a chain so far.
type latestRows struct {
	// layout is the first batch. All have its columns.
	layout column.Batch
	byKey  map[string]batchRow
}

type batchRow struct {
	batch column.Batch
	row   int
}

func newLatestRows(first column.Batch) *latestRows {
	rows := &latestRows{first, map[string]batchRow{}}
	rows.addRows(first)
	return rows
}

func (l *latestRows) addRows(batch column.Batch) {
	for row := range batch.Len() {
		l.byKey[string(batch.Keys().Bytes(row))] = batchRow{batch, row}
	}
}

// listAbsentKeys returns the distinct keys of writes that have no row in l.
func (l *latestRows) listAbsentKeys(writes []*queuedWrite) column.Column {
	absent, isListed := l.layout.Keys().Select(nil), map[string]bool{}
	for _, write := range writes {
		keys := write.operation.selectUnloggedKeys()
		for row := range keys.Len() {
			if key := keys.Bytes(row); l.byKey[string(key)].batch == nil && !isListed[string(key)] {
				isListed[string(key)] = true
				absent.Append(key)
			}
		}
	}
	return absent
}

// selectRows omits the keys without a row.
func (l *latestRows) selectRows(keys *column.Column) column.Batch {
	selected := l.layout.Select(nil)
	for index := range selected {
		selected[index].Data = slices.Grow(selected[index].Data, keys.Len()*selected[index].Width)
	}
	for row := range keys.Len() {
		if source, exists := l.byKey[string(keys.Bytes(row))]; exists {
			for index := range selected {
				selected[index].AppendRow(&source.batch[index], source.row)
			}
		}
	}
	return selected
}
