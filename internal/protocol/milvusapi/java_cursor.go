package milvusapi

import (
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/segue-db/segue/internal/model/column"
)

// The Java SDK stores an iterator's cursor in the caller's parameter map, which other calls may share. A new iterator
// resets only the timestamp. Its first page replaces the bound and the timestamp, and never the token.

// formatVectorPrefix returns what precedes the token of a Java iterator for vector.
func formatVectorPrefix(vector []float32) string {
	return fmt.Sprintf("%08x/", crc32.ChecksumIEEE(column.Cast[byte](vector)))
}

// checkJavaCursor removes what an earlier iterator has left in the parameters, and refuses the cursor of an iterator
// for another vector.
func (p *iteratorParameters) checkJavaCursor(vector []float32, timestamp uint64) error {
	tokenStart := strings.IndexByte(p.token, '/') + 1
	vectorPrefix := p.token[:tokenStart]
	p.token = p.token[tokenStart:]
	switch {
	case timestamp == 0:
		p.lastBound, p.token = nil, ""
	case uint64(parseToken(p.token, 0).handle) != timestamp:
		p.token = ""
	case vectorPrefix != "" && vectorPrefix != formatVectorPrefix(vector):
		return newInvalidError("searchParams has the cursor of a search iterator for another vector; " +
			"give each iterator its own map")
	}
	return nil
}
