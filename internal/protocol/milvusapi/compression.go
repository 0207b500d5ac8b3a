package milvusapi

import (
	"compress/zlib"
	"io"

	"google.golang.org/grpc/encoding"
	_ "google.golang.org/grpc/encoding/gzip" // See init.
)

// gRPC answers an unregistered encoding with Unimplemented before any handler runs, and the Node SDK turns
// that code into an empty success. Its two encodings are registered only so that receiveMessage can refuse them.
// They must work, because every gRPC client of the process advertises the registered encodings.
func init() { encoding.RegisterCompressor(deflateCompressor{}) }

type deflateCompressor struct{}

func (deflateCompressor) Name() string { return "deflate" }

func (deflateCompressor) Compress(writer io.Writer) (io.WriteCloser, error) {
	return zlib.NewWriter(writer), nil
}

func (deflateCompressor) Decompress(reader io.Reader) (io.Reader, error) {
	return zlib.NewReader(reader)
}
