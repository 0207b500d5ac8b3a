package bulk

import (
	"bufio"
	"compress/gzip"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	gzipSignature   = "\x1f\x8b"
	textBufferBytes = 256 << 10
)

// textFile reads a text file as UTF-8, without its compression and its byte order mark.
type textFile struct {
	*bufio.Reader
	file             inputFile
	size, lastOffset int64
	isCompressed     bool
	// isUTF16 is set for a file whose decoder replaces an unpaired surrogate with U+FFFD.
	isUTF16 bool
}

func openTextFile(file inputFile, size int64) (*textFile, error) {
	text := &textFile{file: file, size: size}
	buffered := bufio.NewReaderSize(file, textBufferBytes)
	if mark, _ := buffered.Peek(2); string(mark) == gzipSignature {
		decompressed, err := gzip.NewReader(buffered)
		if err != nil {
			return nil, newGzipError(err)
		}
		buffered, text.isCompressed = bufio.NewReaderSize(decompressed, textBufferBytes), true
	}
	mark, _ := buffered.Peek(2)
	text.isUTF16 = string(mark) == "\xff\xfe" || string(mark) == "\xfe\xff"
	text.Reader = bufio.NewReaderSize(
		transform.NewReader(buffered, unicode.BOMOverride(transform.Nop)),
		textBufferBytes,
	)
	return text, nil
}

func newGzipError(err error) error {
	return fmt.Errorf("the gzip file is truncated or damaged: %w", err)
}

// takeFraction returns the part of the file that has been read since the last call.
func (t *textFile) takeFraction() (float64, error) {
	offset, err := t.file.Seek(0, io.SeekCurrent)
	fraction := float64(offset-t.lastOffset) / float64(t.size)
	t.lastOffset = offset
	return fraction, err
}

// verifyCompression reads the rest of a compressed file, because the checksum is at its end.
func (t *textFile) verifyCompression() error {
	if !t.isCompressed {
		return nil
	}
	if _, err := io.Copy(io.Discard, t.Reader); err != nil {
		return newGzipError(err)
	}
	return nil
}
