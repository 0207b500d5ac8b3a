package milvusapi

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	tokenPrefix = "segue"
	// lastKeyMarker precedes iterationToken.lastKey. It looks like a view that is out of order, at which d58eb88 stops.
	lastKeyMarker = ".0.0.k"
)

// iterationToken describes the first page of a search iterator. Its text is tokenPrefix and hexadecimal numbers,
// separated by dots: the handle, the output fingerprint, and the hash start and the end sequence of each view.
// lastKeyMarker and the last key may follow.
type iterationToken struct {
	handle iterationHandle
	// hasMultirowPages is set for a Go client whose batch size exceeds 1. Its text is a zero before the handle.
	hasMultirowPages bool
	// outputFingerprint is valid unless views is nil.
	outputFingerprint uint32
	views             []*seguepb.IterationView
	// lastKey is nil unless the previous page has ended among rows of equal distance. The text then has
	// outputFingerprint plus 1: a proxy of d58eb88 would skip the rest of those rows, and reports an expiry instead.
	lastKey []byte
}

func (t iterationToken) formatToken() string {
	text := []byte(tokenPrefix)
	if t.hasMultirowPages && t.handle != 0 {
		text = append(text, '0')
	}
	text = fmt.Appendf(text, "%x", uint64(t.handle))
	if t.lastKey != nil {
		t.outputFingerprint++
	}
	if t.views != nil {
		text = fmt.Appendf(text, ".%x", t.outputFingerprint)
	}
	for _, view := range t.views {
		text = fmt.Appendf(text, ".%x.%x", view.GetHashStart(), view.GetEndSequence())
	}
	if t.lastKey != nil {
		text = hex.AppendEncode(append(text, lastKeyMarker...), t.lastKey)
	}
	return string(text)
}

// parseToken returns the token in text, or else the handle in the guarantee timestamp, or else the zero token.
func parseToken(text string, timestamp uint64) (token iterationToken) {
	readNumber := func() uint64 {
		var digits string
		digits, text, _ = strings.Cut(text, ".")
		number, _ := strconv.ParseUint(strings.TrimPrefix(digits, tokenPrefix), 16, 64)
		return number
	}
	text, encodedKey, hasLastKey := strings.Cut(text, lastKeyMarker)
	token.hasMultirowPages = strings.HasPrefix(text, tokenPrefix+"0")
	if token.handle = iterationHandle(readNumber()); token.handle.isValid() {
		token.outputFingerprint = uint32(readNumber())
		// After a malformed key, the output fingerprint matches no view.
		if lastKey, err := hex.AppendDecode([]byte{}, []byte(encodedKey)); hasLastKey && err == nil {
			token.lastKey = lastKey
			token.outputFingerprint--
		}
		for text != "" {
			view := &seguepb.IterationView{HashStart: readNumber(), EndSequence: readNumber()}
			if len(token.views) > 0 && view.HashStart <= token.views[len(token.views)-1].HashStart {
				break
			}
			token.views = append(token.views, view)
		}
		return token
	}
	if handle := iterationHandle(timestamp); handle.isValid() {
		return iterationToken{handle: handle}
	}
	return iterationToken{}
}
