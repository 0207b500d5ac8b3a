package milvusapi

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// KeepStoredRowsHeader with the value "true" makes an upsert of seguectl import fail with ErrKeyHoldsOtherValues
// instead of changing a stored row.
const KeepStoredRowsHeader = "segue-keep-stored-rows"

// ErrKeyHoldsOtherValues ends a write with KeepStoredRowsHeader. An earlier attempt may have written its other rows.
var ErrKeyHoldsOtherValues = NewError(ErrAlreadyExists, "a key of the request holds a row with other values")

// writeUnlessRowsDiffer writes request if each of its keys is unused or holds an equal row.
func (s *Server) writeUnlessRowsDiffer(ctx context.Context, request *WriteRequest) error {
	collection, mutation := request.Collection, request.Mutation
	if err := s.checkWritesBeforeLosses(ctx, collection, request.getSentMutation()); err != nil {
		return err
	}
	request.ResendID = deriveResendID(findIdempotencyKey(ctx, collection), collection, request.getSentMutation())
	lastRows := indexLastRows(mutation.Rows.Keys())
	latest, latestRows := collection, mutation.Rows
	request.addReloadObserver(func(current *Collection, rows column.Batch) { latest, latestRows = current, rows })
	request.CheckKeys = func(ctx context.Context, keys *column.Column) error {
		for rows := range slices.Chunk(listRowIndexes(keys.Len()), maxLookupKeyCount) {
			page := keys.Select(rows)
			if _, err := s.countEqualRows(ctx, latest, &page, latestRows, lastRows); err != nil {
				return err
			}
		}
		return nil
	}
	_, err := s.backend.Write(ctx, request)
	backend, canFindWrites := s.backend.(ResendBackend)
	if !canFindWrites || !errors.Is(err, ErrKeyHoldsOtherValues) {
		return err
	}
	// The other values can be an update that has followed a complete attempt of this call.
	_, lookupError := backend.FindWrite(ctx, request, GetRequestedName(collection))
	if errors.Is(lookupError, ErrWriteNotFound) || errors.Is(lookupError, ErrOutcomeUnknown) {
		return err
	}
	return lookupError
}

// indexLastRows maps each key to the index of its last occurrence.
func indexLastRows(keys *column.Column) map[string]int {
	lastRows := make(map[string]int, keys.Len())
	for row := range keys.Len() {
		lastRows[string(keys.Bytes(row))] = row
	}
	return lastRows
}

// countEqualRows reads keys strongly, and returns the number of stored rows. It returns ErrKeyHoldsOtherValues if one
// differs from the element of rows that lastRows selects.
func (s *Server) countEqualRows(
	ctx context.Context, collection *Collection, keys *column.Column, rows column.Batch, lastRows map[string]int,
) (storedCount int, err error) {
	options := makeKeyLookup(collection, keys)
	rows = slices.DeleteFunc(slices.Clone(rows), func(values column.Column) bool {
		return schema.FindField(getSchema(collection), values.FieldID).GetHidden() == schema.WriteTimeField
	})
	for _, values := range rows[1:] {
		options.OutputFieldIDs = append(options.OutputFieldIDs, values.FieldID)
	}
	err = runWithResultMemory(ctx, func(ctx context.Context) error {
		stored, err := s.backend.Query(ctx, collection, options)
		if err != nil {
			return err
		}
		storedCount = stored.Len()
		return checkEqualRows(stored, rows, lastRows)
	})
	return storedCount, err
}

func checkEqualRows(stored, rows column.Batch, lastRows map[string]int) error {
	for storedRow := range stored.Len() {
		row := lastRows[string(stored.Keys().Bytes(storedRow))]
		for index := range stored {
			actual, expected := &stored[index], &rows[index]
			isEqual := bytes.Equal(actual.Bytes(storedRow), expected.Bytes(row))
			if !isEqual || actual.IsNull(storedRow) != expected.IsNull(row) {
				return ErrKeyHoldsOtherValues
			}
		}
	}
	return nil
}
