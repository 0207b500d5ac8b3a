package bulk

import (
	"bufio"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/apache/arrow-go/v18/parquet/metadata"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquetformat "github.com/parquet-go/parquet-go/format"
)

// verifyPageChecksums reads every column chunk whose pages have checksums, which the reader ignores.
func verifyPageChecksums(input io.ReaderAt, footer *metadata.FileMetaData) (err error) {
	defer recoverDecoderPanic(&err)
	for groupIndex := range footer.NumRowGroups() {
		group := footer.RowGroup(groupIndex)
		for columnIndex := range group.NumColumns() {
			columnChunk, err := group.ColumnChunk(columnIndex)
			if err == nil && columnChunk.NumValues() > 0 {
				err = verifyColumnChunk(input, columnChunk)
			}
			if err != nil {
				return fmt.Errorf("the Parquet file is damaged: row group %d, column %q: %w",
					groupIndex, footer.Schema.Column(columnIndex).Path(), err)
			}
		}
	}
	return nil
}

func verifyColumnChunk(input io.ReaderAt, columnChunk *metadata.ColumnChunkMetaData) error {
	offset := columnChunk.DataPageOffset()
	if columnChunk.HasDictionaryPage() && columnChunk.DictionaryPageOffset() > 0 {
		offset = min(offset, columnChunk.DictionaryPageOffset())
	}
	pages := bufio.NewReader(io.NewSectionReader(input, offset, columnChunk.TotalCompressedSize()))
	decoder := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(pages))
	for {
		if _, err := pages.Peek(1); err == io.EOF {
			return nil
		}
		var header parquetformat.PageHeader
		// A writer stores the checksums of all pages of a column, or of none.
		if err := decoder.Decode(&header); err != nil || header.CRC == 0 {
			return err
		}
		checksum := crc32.NewIEEE()
		if _, err := io.CopyN(checksum, pages, int64(header.CompressedPageSize)); err != nil {
			return err
		}
		if checksum.Sum32() != uint32(header.CRC) {
			return fmt.Errorf("a page has the checksum %08x, expected %08x", checksum.Sum32(), uint32(header.CRC))
		}
	}
}
