package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/search/keyindex"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// openSegment is a decoded segment. It aliases its files.
type openSegment struct {
	RowSet
	metadata *seguepb.Segment
	reader   segment.Reader
	// firstFile holds the data that is derived from the segment.
	firstFile *filecache.File
	verifier  filecache.BlockVerifier
	// files has the bytes from which reader reads.
	files [][]byte
	// ranges is indexed by column.
	ranges []columnRanges
}

// hasSameFiles reports whether the segment was opened from the files of metadata.
func (s *openSegment) hasSameFiles(metadata *seguepb.Segment) bool {
	return s.metadata.GetRowCount() == metadata.GetRowCount() &&
		slices.EqualFunc(s.metadata.GetFiles(), metadata.GetFiles(), equalMessages) &&
		slices.EqualFunc(s.metadata.GetIndexes(), metadata.GetIndexes(), equalMessages)
}

func equalMessages[Message proto.Message](left, right Message) bool { return proto.Equal(left, right) }

// decodeSegment reads the columns and the vector indexes.
func (l *loader) decodeSegment(metadata *seguepb.Segment) (*openSegment, error) {
	segmentCodec, err := l.config.Codecs.Segments.Find(metadata.GetFiles()[0].GetVersion())
	if err != nil {
		return nil, err
	}
	var files [][]byte
	var openFiles []*filecache.File
	for _, reference := range metadata.GetFiles() {
		files = append(files, l.next.files.getData(reference))
		openFiles = append(openFiles, l.next.files.byKey[reference.GetKey()].File)
	}
	reader, err := segmentCodec.Open(l.getSchema(), files)
	if err != nil {
		return nil, err
	}
	if uint64(reader.RowCount()) != metadata.GetRowCount() || reader.RowCount() >= math.MaxInt32 {
		return nil, format.NewCorruptError(
			format.KindSegment,
			"the files have %d rows, the manifest states %d",
			reader.RowCount(),
			metadata.GetRowCount(),
		)
	}
	columns := schema.NewBatch(l.getSchema())
	result := &openSegment{metadata: metadata, reader: reader, files: files}
	result.verifier = l.files.NewBlockVerifier(openFiles...)
	result.segment = result
	result.firstFile = openFiles[0]
	result.Table = filter.Table{Columns: columns, Indexes: &filter.Indexes{}, Verifier: &result.RowSet}
	result.Vectors = make([]ivf.Source, len(columns))
	err = result.firstFile.DeriveTogether(func(scratch filecache.DeriveFunc) (err error) {
		for index, layout := range columns {
			if schema.IsVector(schema.FindField(l.getSchema(), layout.FieldID)) {
				result.Vectors[index].Vectors, err = reader.ReadVectors(layout.FieldID)
			} else {
				columns[index], err = result.readColumn(scratch, layout)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, reference := range metadata.GetIndexes() {
		openFiles = append(openFiles, l.next.files.byKey[reference.GetFile().GetKey()].File)
	}
	result.verifier, result.ranges = l.files.NewBlockVerifier(openFiles...), make([]columnRanges, len(columns))
	for _, reference := range metadata.GetIndexes() {
		if err := l.decodeIndex(result, reference); err != nil {
			return nil, fmt.Errorf("index %s: %w", reference.GetFile().GetKey(), err)
		}
	}
	for index := range columns {
		result.ranges[index].values = result.findValueRanges(openFiles, index)
	}
	return result, nil
}

// readColumn returns the stored column that has the field ID and the width of layout.
func (s *openSegment) readColumn(scratch segment.Scratch, layout column.Column) (column.Column, error) {
	values, err := s.reader.ReadColumnInto(scratch, layout.FieldID)
	if errors.Is(err, format.ErrCorrupt) {
		// The open may have deferred the verification, so the bucket's copy can be intact.
		for _, data := range s.files {
			err = cmp.Or(s.verifier.VerifyBytes(data), err)
		}
	}
	if err == nil && (values.Width != layout.Width || values.Len() != s.reader.RowCount()) {
		err = format.NewCorruptError(
			format.KindSegment,
			"field %d has %d rows of width %d, expected %d rows of width %d",
			layout.FieldID,
			values.Len(),
			values.Width,
			s.reader.RowCount(),
			layout.Width,
		)
	}
	return values, err
}

func (l *loader) decodeIndex(target *openSegment, reference *seguepb.IndexReference) error {
	indexCodec, err := l.config.Codecs.Indexes.Find(reference.GetFile().GetVersion())
	if err != nil {
		return err
	}
	codebook := l.codebooks[reference.GetCodebookId()]
	file := l.next.files.byKey[reference.GetFile().GetKey()].File
	index, err := indexCodec.Open(file.Data, codebook.Codebook)
	if err != nil {
		return err
	}
	if index.RowCount() != target.reader.RowCount() {
		return format.NewCorruptError(
			format.KindIndex,
			"the file has %d rows, its segment has %d",
			index.RowCount(),
			target.reader.RowCount(),
		)
	}
	columnIndex := filter.GetColumnIndex(l.getSchema(), reference.GetFieldId())
	source := &target.Vectors[columnIndex]
	target.ranges[columnIndex].index = filecache.FindRanges([]*filecache.File{file}, filecache.IndexPriority, file.Data)
	// Searches and merges use the offsets without a check.
	storedOffsets := index.Offsets
	index.Offsets = slices.Clone(storedOffsets)
	source.Index = ivf.NewIndex(codebook, index, source.Vectors)
	if source.Index.DependsOnVectors() {
		target.VerifyIndex(columnIndex, nil)
		target.verifyInSteps(columnIndex, 0, index.RowCount(), nil)
	}
	return target.verifier.VerifyBytes(column.Cast[byte](storedOffsets))
}

// forEachCoveredRow visits the rows that tombstones cover. Positions are read for this pass only.
func (s *openSegment) forEachCoveredRow(
	ctx context.Context,
	tombstones *keyindex.Tombstones,
	visit func(row uint32),
) error {
	positions, err := s.ReadPositions()
	if err != nil {
		return err
	}
	keys, checkpoint := s.GetKeys(), preempt.NewCheckpoint(ctx)
	for row := 0; row < keys.Len(); row += keyindex.BatchSize {
		if checkpoint.ShouldStop(keyindex.BatchSize * 15 * time.Nanosecond) {
			return checkpoint.Err()
		}
		tombstones.VisitCoveredRows(keys, &positions, row, visit)
	}
	return s.verifier.VerifyBytes(positions.Data)
}

func (s liveSegment) deleteRowsOutside(hashRange *seguepb.HashRange) {
	keys := s.GetKeys()
	if stored := s.metadata.GetRange(); stored == nil || !schema.ContainsRange(hashRange, stored) {
		for row := range keys.Len() {
			if !schema.ContainsHash(hashRange, schema.HashKey(keys.Bytes(row))) {
				s.deletes.markDeleted(uint32(row))
			}
		}
	}
}
