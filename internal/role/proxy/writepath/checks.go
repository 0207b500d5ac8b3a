package writepath

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/text"
	"github.com/segue-db/segue/internal/storage/wal"
	"github.com/segue-db/segue/internal/transport/unary"
)

// matchesFilter reports whether the write may add a row that matches the encoded filter of a delete.
func (o *writeOperation) matchesFilter(encodedFilter []byte) bool {
	if o.request.Operation == record.Delete {
		return false
	}
	expression := &seguepb.Expression{}
	if proto.Unmarshal(encodedFilter, expression) != nil || feature.CheckKnown(expression) != nil {
		return true
	}
	program, err := filter.Compile(text.ReviseAnalyzers(o.request.Collection.GetCollection()).GetSchema(), expression)
	if err != nil {
		return true
	}
	var selection filter.Selection
	selection.Bind(program, &filter.Table{Columns: o.request.Rows}, o.request.Rows.Len(), nil)
	for row := range o.request.Rows.Len() {
		if selection.Matches(uint32(row)) {
			return true
		}
	}
	return false
}

// checkEarlierWrites makes the lookups of a write that depends on no read.
func (o *writeOperation) checkEarlierWrites(ctx context.Context) error {
	if err := o.checkKeyReuse(ctx); err != nil {
		return err
	}
	return o.checkExcludedContent(ctx)
}

// checkExcludedContent returns ErrEqualWrite if a log has a write with one of the request's ExcludedContentHashes.
func (o *writeOperation) checkExcludedContent(ctx context.Context) error {
	if len(o.request.ExcludedContentHashes) == 0 {
		return nil
	}
	logs := listLogs(o.request.Collection)
	if !o.request.Revocation.IsDone() {
		if err := o.request.Revocation.RevokeOnce(ctx, func() error { return o.revokeTokens(ctx, logs) }); err != nil {
			return err
		}
	} else if o.isBlindAppendNext() {
		// An equal write has the same logs, unless its keys are automatic.
		logs = slices.DeleteFunc(logs, func(log uint32) bool { return o.findPart(log) == nil })
	}
	logs = o.listPossibleMatches(ctx, logs, o.request.ExcludedContentHashes...)
	errs := make([]error, len(logs))
	var lookups sync.WaitGroup
	for index, log := range logs {
		lookups.Go(func() {
			errs[index] = o.findExcludedContent(ctx, log)
		})
	}
	lookups.Wait()
	var equalLogs []uint32
	var lookupError error
	for index, err := range errs {
		if errors.Is(err, milvusapi.ErrEqualWrite) {
			equalLogs = append(equalLogs, logs[index])
		} else {
			lookupError = cmp.Or(lookupError, err)
		}
	}
	switch {
	case len(equalLogs) == 0:
		return lookupError
	case lookupError != nil:
		return milvusapi.ErrEqualWrite
	}
	return &milvusapi.EqualWriteError{Logs: equalLogs}
}

// revokeTokens keeps an earlier blind attempt that is in transit from being logged after a lookup.
func (o *writeOperation) revokeTokens(ctx context.Context, logs []uint32) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, log := range logs {
		group.Go(func() error {
			return o.logs.AcquireToken(ctx, &wal.Request{
				Log: log, CollectionID: o.template.CollectionID,
				DependsOnRead: true, RevokesTokens: true, IsLookup: true,
			})
		})
	}
	return group.Wait()
}

// isBlindAppendNext is false for a write that reads, and for one that is only looked up.
func (o *writeOperation) isBlindAppendNext() bool {
	return len(o.parts) > 0 && !o.template.PrecedesRead()
}

func listLogs(collection *milvusapi.Collection) (logs []uint32) {
	for _, shard := range collection.GetCollection().GetShards() {
		logs = append(logs, shard.GetLog())
	}
	slices.Sort(logs)
	return slices.Compact(logs)
}

// makePrefixLookup returns the lookup of the requests whose ID starts with prefix.
func (o *writeOperation) makePrefixLookup(log uint32, prefix uint64) *wal.Request {
	lookup := &wal.Request{Log: log, CollectionID: o.template.CollectionID, MatchesIDPrefix: true}
	binary.LittleEndian.PutUint64(lookup.ID[:wal.RequestIDPrefixBytes], prefix)
	return lookup
}

// listPossibleMatches omits the logs that, by one call to each owner, have no request ID with one of prefixes.
func (o *writeOperation) listPossibleMatches(
	ctx context.Context, logs []uint32, prefixes ...uint64,
) (remainingLogs []uint32) {
	var lookups []*wal.Request
	for _, log := range logs {
		for _, prefix := range prefixes {
			lookups = append(lookups, o.makePrefixLookup(log, prefix))
		}
	}
	for index, isAbsent := range o.logs.RuleOutRequests(ctx, lookups, o.isBlindAppendNext()) {
		if !isAbsent {
			remainingLogs = append(remainingLogs, lookups[index].Log)
		}
	}
	return slices.Compact(remainingLogs)
}

// findExcludedContent is checkExcludedContent for one log.
func (o *writeOperation) findExcludedContent(ctx context.Context, log uint32) error {
	for _, hash := range o.request.ExcludedContentHashes {
		isLogged, err := o.hasEqualWrite(ctx, log, hash)
		if err != nil {
			return err
		}
		if isLogged {
			return cmp.Or[error](o.checkFilterMarker(ctx, log, hash), milvusapi.ErrEqualWrite)
		}
	}
	return nil
}

// hasEqualWrite reports whether log has a request that counts for this write, and whose ID starts with prefix.
func (o *writeOperation) hasEqualWrite(ctx context.Context, log uint32, prefix uint64) (bool, error) {
	lookup := o.makePrefixLookup(log, prefix)
	lookup.NeedsDeliveryNotice = o.request.NeedsDeliveryNotice
	if !o.request.IgnoresDeliveryNotices {
		return o.logs.HasRequestPrefix(ctx, lookup)
	}
	isLogged, err := o.logs.FindRequest(ctx, lookup)
	if isLogged {
		// This waits for the end of a concurrent equal write, after which the caller can find its rows in effect.
		_, err = o.logs.HasRequestPrefix(ctx, lookup)
	}
	return isLogged && err == nil, err
}

// deleteAfterRead is writeAfterRead, but logs the content hash of a keyed delete also if no row matches. Otherwise a
// resend, or a delayed first attempt, would delete the rows that have come to match.
func (o *writeOperation) deleteAfterRead(ctx context.Context) error {
	if err := o.checkKeyReuse(ctx); err != nil {
		return err
	}
	err := o.writeAfterRead(ctx)
	isLogged := slices.ContainsFunc(o.parts, func(part *logPart) bool { return part.isLogged })
	if err != nil || isLogged || o.request.ContentHash == 0 || o.request.NeedsDeliveryNotice {
		return err
	}
	codec, err := o.acquireCodec(ctx)
	if err != nil {
		return err
	}
	// A lookup asks every log. Without rows, the request conflicts only with a change of owner or an evicted key.
	part := o.parts[0]
	part.rows, part.request.Records, part.request.KeyHashes = encodedRows{}, nil, nil
	part.request.PaddingVersion = codec.Version()
	for tokenCount := 1; ; tokenCount++ {
		_, err := o.logs.AppendIf(ctx, &part.request)
		if part.isLogged = err == nil; !errors.Is(err, wal.ErrConflict) || !o.canRenewToken(tokenCount) {
			return err
		}
		if err := o.acquireTokens(ctx, part); err != nil {
			return err
		}
	}
}

// forgetContentAfterDelivery withdraws the content hash of an unkeyed write once no resend can follow: its client has
// received the response, or has reset the call. The first calls of a new connection can look like resends, and must
// not be refused for an equal write that has ended. It precedes the write, and finishWrite must follow that.
func (o *writeOperation) forgetContentAfterDelivery(ctx context.Context) (finishWrite func()) {
	if !o.request.NeedsDeliveryNotice || o.request.ContentHash == 0 {
		return func() {}
	}
	// The callback retains no rows.
	logs, written := o.logs, make(chan []wal.Request, 1)
	o.isResponsePending = unary.RunAfterDelivery(ctx, func() {
		for _, request := range <-written {
			logs.ForgetRequestPrefix(&request)
		}
	})
	return func() {
		var requests []wal.Request
		for _, part := range o.parts {
			mayBeLogged := part.isLogged || part.request.MayBeLogged
			if mayBeLogged {
				requests = append(requests, wal.Request{
					Log: part.request.Log, ID: o.template.ID, CollectionID: o.template.CollectionID,
				})
			}
			switch {
			case part.announcedID == chunk.RequestID{}:
			case mayBeLogged:
				requests = append(requests, *o.makeAnnouncement(part))
			default:
				logs.ForgetRequestPrefix(o.makeAnnouncement(part))
			}
		}
		written <- requests
	}
}

// FindWrite implements milvusapi.ResendBackend.
func (w *Writer) FindWrite(
	ctx context.Context, request *milvusapi.WriteRequest, formerName string,
) (milvusapi.WriteResult, error) {
	operation := newWriteOperation(w, request)
	operation.template.CollectionName = formerName
	err := operation.findEarlierAttempt(ctx)
	if errors.Is(err, wal.ErrNotLogged) {
		return milvusapi.WriteResult{}, milvusapi.NewError(
			milvusapi.ErrUnavailable,
			"this attempt wrote no row: %v",
			err,
		)
	}
	return operation.getResult(), err
}

// findEarlierAttempt returns nil if each log with rows of the write has its ID.
func (o *writeOperation) findEarlierAttempt(ctx context.Context) error {
	shards := o.request.Collection.GetCollection().GetShards()
	if o.template.DependsOnRead || len(o.request.ExcludedContentHashes) > 0 {
		return cmp.Or(o.checkExcludedContent(ctx), milvusapi.ErrWriteNotFound)
	}
	if !o.template.IsResendable || !schema.CoversHashSpace(shards) {
		return milvusapi.ErrWriteNotFound
	}
	if revocation := o.request.Revocation; revocation != nil {
		revoke := func() error { return o.revokeTokens(ctx, listLogs(o.request.Collection)) }
		if err := revocation.RevokeOnce(ctx, revoke); err != nil {
			return err
		}
	}
	for index, rows := range splitRows(shards, o.request.Rows.Keys()) {
		log := shards[index].GetLog()
		if len(rows) == 0 || o.findPart(log) != nil {
			continue
		}
		lookup := o.template
		lookup.Log = log
		isLogged, err := o.logs.FindRequest(ctx, &lookup)
		if err != nil {
			return err
		}
		o.parts = append(o.parts, &logPart{request: lookup, isLogged: isLogged})
	}
	if !o.mayBeWritten() {
		return milvusapi.ErrWriteNotFound
	}
	if slices.ContainsFunc(o.parts, func(part *logPart) bool { return !part.isLogged }) {
		return milvusapi.NewError(milvusapi.ErrOutcomeUnknown,
			"this call wrote nothing, because an earlier attempt wrote some of its rows to %s, "+
				"which had the name %q", milvusapi.FormatFormerTarget(o.request.Collection), o.template.CollectionName)
	}
	return nil
}
