package inspect

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/parquet-go/parquet-go"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/codebook"
	"github.com/segue-db/segue/internal/format/codec"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/format/segment/segmentv2"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// Description is the JSON form of a decoded object.
type Description struct {
	Kind string `json:"kind"`
	// Version is absent for a Parquet file whose segment is unknown; its footer is in Content.
	Version   format.Version `json:"version,omitempty"`
	SizeBytes int            `json:"size_bytes"`
	Checksum  string         `json:"crc32c"`
	Content   any            `json:"content,omitempty"`
	// Segment is the manifest's entry for a segment or index file.
	Segment json.RawMessage `json:"segment,omitempty"`
}

func newDescription(data []byte) *Description {
	return &Description{SizeBytes: len(data), Checksum: fmt.Sprintf("%08x", format.Checksum(data))}
}

// describeBucketName verifies an object whose content is name, without an envelope.
func describeBucketName(name string, data []byte) (*Description, error) {
	if string(data) != name {
		return nil, fmt.Errorf("%w: the content is %.100q, expected the bucket name %q", format.ErrCorrupt, data, name)
	}
	description := newDescription(data)
	description.Kind, description.Content = "bucket name", name
	return description, nil
}

// DescribeObject verifies and decodes an object by itself. Segment and index files need their schema or
// codebook to be decoded, so only their envelope or footer is described.
func DescribeObject(codecs codec.Set, data []byte) (*Description, error) {
	description := newDescription(data)
	var err error
	if bytes.HasPrefix(data, []byte(segment.ParquetMagic)) {
		description.Kind = format.KindSegment.String()
		description.Content, err = describeParquet(data)
		return description, err
	}
	header, err := format.ParseHeader(data)
	if err != nil {
		return nil, err
	}
	description.Kind, description.Version = header.Kind.String(), header.Version
	description.Content, err = describeContent(codecs, header, data)
	return description, err
}

func describeContent(codecs codec.Set, header format.Header, data []byte) (any, error) {
	if header.Kind == format.KindChunk {
		return describeChunk(data)
	}
	if _, err := format.Open(header.Kind, header.Version, data); err != nil {
		return nil, err
	}
	switch header.Kind {
	case format.KindSegment:
		return nil, codecs.Segments.Range().Check(header.Kind, header.Version)
	case format.KindIndex:
		return nil, codecs.Indexes.Range().Check(header.Kind, header.Version)
	case format.KindRecord:
		return nil, codecs.Records.Range().Check(header.Kind, header.Version)
	case format.KindTombstone:
		return describeTombstones(codecs, header.Version, data)
	case format.KindRequestArchive:
		archive, err := chunk.DecodeRequestArchive(data)
		if err != nil {
			return nil, err
		}
		return map[string]any{
			"log": archive.Log, "first_sequence": archive.FirstSequence, "chunk_count": len(archive.RequestIDs),
		}, nil
	case format.KindCodebook:
		decoded, err := codebook.Decode(data)
		if err != nil {
			return nil, err
		}
		return map[string]any{"dimension": decoded.Dimension(), "list_count": decoded.ListCount()}, nil
	}
	record, err := catalog.DecodeRecord(header.Kind, data)
	if err != nil {
		return nil, err
	}
	return encodeMessage(record)
}

func encodeMessage(message proto.Message) (json.RawMessage, error) {
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
}

func describeTombstones(codecs codec.Set, version format.Version, data []byte) (any, error) {
	tombstoneCodec, err := codecs.Tombstones.Find(version)
	if err != nil {
		return nil, err
	}
	set, err := tombstoneCodec.Decode(data)
	if err != nil {
		return nil, err
	}
	var firstSequence, lastSequence uint64
	for index, position := range set.Positions {
		if lastSequence = max(lastSequence, position.Sequence()); index == 0 || position.Sequence() < firstSequence {
			firstSequence = position.Sequence()
		}
	}
	return map[string]any{
		"tombstone_count": len(set.Positions),
		"first_sequence":  firstSequence,
		"last_sequence":   lastSequence,
	}, nil
}

func describeChunk(data []byte) (any, error) {
	index, records, err := chunk.Decode(data)
	if err != nil {
		return nil, err
	}
	described := []map[string]any{}
	for _, record := range records {
		described = append(described, map[string]any{
			"collection_id": record.GetCollectionId(),
			"range":         []uint64{record.GetRange().GetStart(), record.GetRange().GetEnd()},
			"position":      record.GetPosition(),
			"row_count":     record.GetRowCount(),
			"version":       record.GetVersion(),
			"size_bytes":    len(record.GetData()),
		})
	}
	return map[string]any{
		"type": map[chunk.Type]string{chunk.Data: "data", chunk.Fence: "fence", chunk.Release: "release"}[index.Type],
		"log":  index.Log, "sequence": index.Sequence, "request_count": len(index.RequestIDs), "records": described,
	}, nil
}

func describeParquet(data []byte) (content any, err error) {
	if err := segmentv2.VerifyChecksum(data); err != nil {
		return nil, err
	}
	defer func() {
		// The library trusts the offsets and the schema in a footer.
		if recovered := recover(); recovered != nil {
			content, err = nil, format.NewCorruptError(format.KindSegment, "invalid Parquet footer: %v", recovered)
		}
	}()
	// The file ends with the footer, its length and the magic. The library allocates that length unchecked.
	if len(data) < 12 || int64(binary.LittleEndian.Uint32(data[len(data)-8:])) > int64(len(data)-12) {
		return nil, format.NewCorruptError(
			format.KindSegment,
			"a Parquet file of %d bytes is too short for its footer",
			len(data),
		)
	}
	file, err := parquet.OpenFile(
		bytes.NewReader(data),
		int64(len(data)),
		parquet.SkipPageIndex(true),
		parquet.SkipBloomFilters(true),
	)
	if err != nil {
		return nil, format.NewCorruptError(format.KindSegment, "invalid Parquet footer: %v", err)
	}
	metadata := map[string]string{}
	for _, pair := range file.Metadata().KeyValueMetadata {
		metadata[pair.Key] = pair.Value
	}
	var columns []string
	for _, field := range file.Schema().Fields() {
		columns = append(columns, field.Name())
	}
	return map[string]any{"row_count": file.NumRows(), "columns": columns, "metadata": metadata}, nil
}

// DescribeKey describes an object of the bucket. A segment or index file that a manifest references is
// also compared with that reference, and decoded with its collection's schema or codebook.
func DescribeKey(ctx context.Context, codecs codec.Set, store objstore.Store, key string) (*Description, error) {
	data, _, err := objstore.Read(ctx, store, key)
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(key, catalog.MarkersPrefix) || key == catalog.BucketOriginKey ||
		key == catalog.LogOwnersMarkerKey {
		description := newDescription(data)
		description.Kind, description.Content = "marker", string(data)
		return description, nil
	}
	if name, isBucketName := strings.CutPrefix(
		key,
		catalog.BucketNamesPrefix,
	); isBucketName &&
		key != catalog.LogOwnersKey {
		return describeBucketName(name, data)
	}
	description, err := DescribeObject(codecs, data)
	if err != nil || description.Kind != format.KindSegment.String() && description.Kind != format.KindIndex.String() {
		return description, err
	}
	directory, err := catalog.New(store).ReadDirectory(ctx)
	if err != nil {
		return nil, err
	}
	records, _, err := catalog.New(store).CheckCollection(ctx, directory, catalog.ParseCollectionID(key))
	if err != nil {
		return nil, err
	}
	reference := records.IndexReferences()[key]
	entry, file := reference.Segment, reference.File
	if entry == nil || reference.Use == catalog.UseNone || records.Collection == nil {
		return description, nil
	}
	if format.Checksum(data) != file.GetChecksum() {
		return nil, format.NewCorruptError(
			format.Kind(file.GetKind()),
			"the checksum is %s, expected %08x",
			description.Checksum,
			file.GetChecksum(),
		)
	}
	description.Version = file.GetVersion()
	if description.Segment, err = encodeMessage(entry); err != nil {
		return nil, err
	}
	if format.Kind(file.GetKind()) == format.KindIndex {
		return description, verifyIndex(ctx, codecs, store, records.Collection, entry, file, data)
	}
	return description, verifySegment(ctx, codecs, store, records.Collection, entry, file.GetVersion())
}

func verifySegment(
	ctx context.Context,
	codecs codec.Set,
	store objstore.Store,
	collection *seguepb.CollectionRecord,
	entry *seguepb.Segment,
	version format.Version,
) error {
	segmentCodec, err := codecs.Segments.Find(version)
	if err != nil {
		return err
	}
	files := make([][]byte, len(entry.GetFiles()))
	for index, file := range entry.GetFiles() {
		if files[index], _, err = objstore.Read(ctx, store, file.GetKey()); err != nil {
			return fmt.Errorf("read %s: %w", file.GetKey(), err)
		}
	}
	reader, err := segmentCodec.Open(collection.GetSchema(), files)
	if err != nil {
		return err
	}
	if uint64(reader.RowCount()) != entry.GetRowCount() {
		return format.NewCorruptError(
			format.KindSegment,
			"the row count is %d, expected %d",
			reader.RowCount(),
			entry.GetRowCount(),
		)
	}
	return reader.Verify()
}

func verifyIndex(ctx context.Context, codecs codec.Set, store objstore.Store, collection *seguepb.CollectionRecord,
	entry *seguepb.Segment, file *seguepb.FileReference, data []byte,
) error {
	indexCodec, err := codecs.Indexes.Find(file.GetVersion())
	if err != nil {
		return err
	}
	for _, index := range entry.GetIndexes() {
		for _, reference := range collection.GetCodebooks() {
			if index.GetFile().GetKey() != file.GetKey() || reference.GetId() != index.GetCodebookId() {
				continue
			}
			encoded, _, err := objstore.Read(ctx, store, reference.GetFile().GetKey())
			if err != nil {
				return fmt.Errorf("read %s: %w", reference.GetFile().GetKey(), err)
			}
			decoded, err := codebook.Decode(encoded)
			if err == nil {
				_, err = indexCodec.Open(data, decoded)
			}
			return err
		}
	}
	return nil
}
