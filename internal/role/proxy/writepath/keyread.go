package writepath

import (
	"context"
	"errors"
	"slices"

	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
)

// writeAfterKeyRead runs a request with CheckKeys or MergeRows. It repeats the token, the read and the append for the
// parts that conflict.
func (o *writeOperation) writeAfterKeyRead(ctx context.Context) (err error) {
	shards := o.request.Collection.GetCollection().GetShards()
	for index, rows := range splitRows(shards, o.request.Rows.Keys()) {
		if log := shards[index].GetLog(); len(rows) > 0 {
			if err := o.addPart(ctx, log); err != nil {
				return err
			}
			part := o.findPart(log)
			part.requestRows = append(part.requestRows, rows...)
		}
	}
	// Rows that depend on no read are encoded first, so that the tokens are recent.
	if o.request.MergeRows == nil {
		if _, err := o.encodeParts(ctx, o.request.Mutation); err != nil {
			return err
		}
	}
	if err := o.checkEarlierWrites(ctx); err != nil {
		return err
	}
	// The waiting writes of a key have the original schema.
	original := o.request.Collection
	head, err := o.joinQueue(ctx)
	if err != nil {
		return err
	}
	if head != nil {
		defer o.keyQueues.removeHead(head)
	}
	for tokenCount := 1; ; tokenCount++ {
		parts := o.listUnloggedParts()
		if len(parts) == 0 {
			return nil
		}
		if err := o.acquireTokens(ctx, parts...); err != nil {
			return err
		}
		for index := 0; index < len(parts) && tokenCount > 1; index++ {
			if err := o.checkConflictingCall(ctx, parts[index]); err != nil {
				return err
			}
		}
		if err := o.announceAttempt(ctx, parts...); err != nil {
			return err
		}
		keys := o.selectUnloggedKeys()
		if err = o.readKeys(ctx, &keys); err == nil {
			if head != nil && o.request.Collection == original {
				o.appendChains(ctx, head, parts)
			}
			err = o.appendParts(ctx, parts)
		}
		if !o.prepareNextRead(ctx, err, tokenCount) {
			return err
		}
	}
}

func (o *writeOperation) listUnloggedParts() []*logPart {
	return slices.DeleteFunc(slices.Clone(o.parts), func(part *logPart) bool { return part.isLogged })
}

func (o *writeOperation) selectUnloggedKeys() column.Column {
	var rows []uint32
	for _, part := range o.listUnloggedParts() {
		rows = append(rows, part.requestRows...)
	}
	return o.request.Rows.Keys().Select(rows)
}

// readKeys calls CheckKeys, and encodes the result of MergeRows as the rows of the parts that are not logged.
func (o *writeOperation) readKeys(ctx context.Context, keys *column.Column) error {
	if o.request.CheckKeys != nil {
		if err := o.request.CheckKeys(ctx, keys); err != nil {
			return err
		}
	}
	if o.request.MergeRows == nil {
		return nil
	}
	rows, err := o.request.MergeRows(ctx, keys)
	if errors.Is(err, milvusapi.ErrInvalid) && o.template.IsResendable {
		return o.findLoggedParts(ctx, err)
	} else if err != nil {
		return err
	}
	o.mergedRows = rows
	_, err = o.encodeParts(ctx, record.Mutation{Operation: o.request.Operation, Rows: rows})
	return err
}

// findLoggedParts returns wal.ErrConflict if an earlier attempt has logged more parts, and otherwise mergeError. A row
// may have been deleted after that attempt.
func (o *writeOperation) findLoggedParts(ctx context.Context, mergeError error) error {
	for _, part := range o.listUnloggedParts() {
		lookup := o.template
		lookup.Log = part.request.Log
		isLogged, err := o.logs.FindRequest(ctx, &lookup)
		if err != nil {
			return err
		}
		if isLogged {
			part.isLogged, mergeError = true, wal.ErrConflict
		}
	}
	return mergeError
}
