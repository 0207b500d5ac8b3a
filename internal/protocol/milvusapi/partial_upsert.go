package milvusapi

import (
	"context"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// patch is the rows of a partial upsert. See journal/log/partial-upsert.md.
type patch struct {
	backend    DataBackend
	collection *Collection
	// mergedMemory covers the last whole rows of the patch, and storedMemory the last result of ReadStoredRows.
	mergedMemory, storedMemory expansion
	// rows has the primary key and the fields of the request, in the order of the schema.
	rows column.Batch
	// rowsByKey has the ascending indexes of each key in rows.
	rowsByKey map[string][]int
}

// decodePatch is decodeRows for only the fields in fieldsData.
func decodePatch(
	reservation *Reservation, collectionSchema *seguepb.Schema, fieldsData []*schemapb.FieldData, rowCount int,
) (column.Batch, error) {
	fieldsData = slices.DeleteFunc(slices.Clone(fieldsData), isEmptyDynamicColumn)
	isOmitted := func(field *seguepb.Field) bool {
		return !field.GetPrimaryKey() && !slices.ContainsFunc(fieldsData, func(data *schemapb.FieldData) bool {
			return findWrittenField(collectionSchema, data) == field
		})
	}
	patchSchema := &seguepb.Schema{Fields: slices.DeleteFunc(slices.Clone(collectionSchema.GetFields()), isOmitted)}
	rows, err := decodeRows(reservation, patchSchema, fieldsData, rowCount)
	if err != nil {
		return nil, err
	}
	// A dynamic key must not have the name of an omitted field either.
	if invalid := schema.CheckRows(collectionSchema, rows); invalid != nil {
		return nil, newInvalidError("%v", invalid)
	}
	return rows, checkMergedBytes(rowCount * schema.CountFixedRowBytes(collectionSchema))
}

func checkMergedBytes(byteCount int) error {
	if byteCount > MaxResultBytes {
		return newInvalidError("the whole rows of the partial upsert exceed the limit of %d bytes", MaxResultBytes)
	}
	return nil
}

// setPatch makes request, which has the result of decodePatch, keep the stored values of all other fields.
func (s *Server) setPatch(ctx context.Context, request *WriteRequest) error {
	if err := checkNotReleased(request.Collection); err != nil && !s.isLookup() {
		return err
	}
	memory := expansion{reservation: findReservation(ctx)}
	p := &patch{s.backend, request.Collection, memory, memory, request.Rows, map[string][]int{}}
	for row := range p.rows.Len() {
		key := string(p.rows.Keys().Bytes(row))
		p.rowsByKey[key] = append(p.rowsByKey[key], row)
	}
	request.MergeRows, request.Patch = p.mergeRows, p
	request.addReloadObserver(func(current *Collection, rows column.Batch) { p.collection, p.rows = current, rows })
	return nil
}

// mergeRows implements WriteRequest.MergeRows.
func (p *patch) mergeRows(ctx context.Context, keys *column.Column) (column.Batch, error) {
	merged := schema.NewBatch(getSchema(p.collection))
	for rows := range slices.Chunk(listRowIndexes(keys.Len()), maxLookupKeyCount) {
		page := keys.Select(rows)
		err := runWithResultMemory(
			ctx,
			func(ctx context.Context) error { return p.appendMergedRows(ctx, merged, &page) },
		)
		if err != nil {
			return nil, err
		}
	}
	return merged, nil
}

// ReadStoredRows implements Patch.
func (p *patch) ReadStoredRows(ctx context.Context, keys *column.Column) (stored column.Batch, err error) {
	options := makeKeyLookup(p.collection, keys)
	for _, values := range schema.NewBatch(getSchema(p.collection))[1:] {
		options.OutputFieldIDs = append(options.OutputFieldIDs, values.FieldID)
	}
	err = runWithResultMemory(ctx, func(ctx context.Context) error {
		if stored, err = p.backend.Query(ctx, p.collection, options); err != nil {
			return err
		}
		return p.storedMemory.setSize(rowCopyCount * countDataBytes(stored))
	})
	return stored, err
}

// PatchRows implements Patch.
func (p *patch) PatchRows(keys *column.Column, stored column.Batch) (column.Batch, error) {
	merged := schema.NewBatch(getSchema(p.collection))
	if err := p.appendPatchedRows(merged, keys, stored); err != nil {
		return nil, err
	}
	return merged, nil
}

// appendMergedRows reads keys, and appends a whole row for each to merged.
func (p *patch) appendMergedRows(ctx context.Context, merged column.Batch, keys *column.Column) error {
	collectionSchema, options := getSchema(p.collection), makeKeyLookup(p.collection, keys)
	for _, values := range merged[1:] {
		if p.rows.Find(values.FieldID) == nil || schema.FindField(collectionSchema, values.FieldID).GetDynamic() {
			options.OutputFieldIDs = append(options.OutputFieldIDs, values.FieldID)
		}
	}
	stored, err := p.backend.Query(ctx, p.collection, options)
	if err != nil {
		return err
	}
	return p.appendPatchedRows(merged, keys, stored)
}

// appendPatchedRows appends a whole row for each of keys to merged. stored has the values that the patch omits.
func (p *patch) appendPatchedRows(merged column.Batch, keys *column.Column, stored column.Batch) error {
	collectionSchema, storedRowsByKey := getSchema(p.collection), indexLastRows(stored.Keys())
	sources := make([]rowSources, keys.Len())
	for row := range sources {
		source, key := &sources[row], keys.Bytes(row)
		source.patchRows = p.rowsByKey[string(key)]
		source.storedRow, source.isStored = storedRowsByKey[string(key)]
	}
	if err := p.growMergedRows(merged, sources, stored); err != nil {
		return err
	}
	for index := range merged {
		field := schema.FindField(collectionSchema, merged[index].FieldID)
		target, changed, unchanged := &merged[index], p.rows.Find(field.GetId()), stored.Find(field.GetId())
		for _, source := range sources {
			switch patchRows, storedRow, isStored := source.patchRows, source.storedRow, source.isStored; {
			case changed != nil && field.GetDynamic():
				var objects [][]byte
				if isStored {
					objects = append(objects, unchanged.Bytes(storedRow))
				}
				for _, patchRow := range patchRows {
					objects = append(objects, changed.Bytes(patchRow))
				}
				target.Append(mergeObjects(objects))
				if size := len(target.Bytes(target.Len() - 1)); size > schema.MaxJSONBytes {
					return newInvalidError("row %d: the merged dynamic keys have %d bytes, and the limit is %d",
						patchRows[0], size, schema.MaxJSONBytes)
				}
			case changed != nil:
				target.AppendRow(changed, patchRows[len(patchRows)-1])
			case isStored:
				target.AppendRow(unchanged, storedRow)
			case !appendOmittedValue(target, field):
				return newInvalidError("row %d: no row has its key, so the partial upsert needs field %q",
					patchRows[0], field.GetName())
			}
		}
	}
	return checkMergedBytes(countDataBytes(merged))
}

// rowSources names the rows from which appendPatchedRows builds one.
type rowSources struct {
	patchRows []int
	storedRow int
	isStored  bool
}

// growMergedRows reserves the memory for the rows of sources, and then allocates it in each column of merged.
func (p *patch) growMergedRows(merged column.Batch, sources []rowSources, stored column.Batch) error {
	addedBytes, totalBytes, dynamicBytes := make([]int, len(merged)), countDataBytes(merged), 0
	for index := range merged {
		field := schema.FindField(getSchema(p.collection), merged[index].FieldID)
		changed := p.rows.Find(field.GetId())
		addedBytes[index] = len(sources) * merged[index].Width
		if merged[index].Width == 0 {
			addedBytes[index] = countPatchedBytes(field, sources, changed, stored.Find(field.GetId()))
		}
		if totalBytes += addedBytes[index]; field.GetDynamic() && changed != nil {
			dynamicBytes = addedBytes[index]
		}
	}
	// The size of merged objects is only an upper bound.
	if err := checkMergedBytes(totalBytes - dynamicBytes); err != nil {
		return err
	}
	if err := p.mergedMemory.setSize(rowCopyCount * totalBytes); err != nil {
		return err
	}
	for index := range merged {
		merged[index].Data = slices.Grow(merged[index].Data, addedBytes[index])
	}
	return nil
}

// countPatchedBytes bounds the size of the values that appendPatchedRows appends for a field of variable width.
func countPatchedBytes(field *seguepb.Field, sources []rowSources, changed, unchanged *column.Column) (byteCount int) {
	for _, source := range sources {
		switch {
		case changed != nil && field.GetDynamic():
			if source.isStored {
				byteCount += len(unchanged.Bytes(source.storedRow))
			}
			for _, patchRow := range source.patchRows {
				byteCount += len(changed.Bytes(patchRow))
			}
		case changed != nil:
			byteCount += len(changed.Bytes(source.patchRows[len(source.patchRows)-1]))
		case source.isStored:
			byteCount += len(unchanged.Bytes(source.storedRow))
		case field.GetDynamic():
			byteCount += len("{}")
		default:
			byteCount += len(field.GetDefaultValue())
		}
	}
	return byteCount
}

// mergeObjects returns a JSON object with the last value of each member of objects, in the order of first occurrence.
func mergeObjects(objects [][]byte) []byte {
	var members []string
	memberIndexes := map[string]int{}
	for _, object := range objects {
		for key, value := range gjson.ParseBytes(object).ForEach {
			if _, exists := memberIndexes[key.Str]; !exists {
				memberIndexes[key.Str], members = len(members), append(members, "")
			}
			members[memberIndexes[key.Str]] = key.Raw + ":" + value.Raw
		}
	}
	return []byte("{" + strings.Join(members, ",") + "}")
}
