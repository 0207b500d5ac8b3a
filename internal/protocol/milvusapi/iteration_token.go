package milvusapi

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

const (
	tokenPrefix = "segue"
	// lastKeyMarker precedes iterationToken.lastKey. It looks like a view that is out of order, at which d58eb88 stops.
	lastKeyMarker = ".0.0.k"
	// settingsMarker precedes iterationToken.settings. Releases up to 0.6.0 stop at it in the same way.
	settingsMarker = ".0.0.s"
	// partitionsMarker precedes catalogState.namedIDs. It follows the views, where releases up to 0.8.0 stop at it.
	partitionsMarker = ".0.0.p"
)

// iterationToken describes the first page of a search iterator. Its text is tokenPrefix and hexadecimal numbers,
// separated by dots: the handle, the output fingerprint, and the hash start and the end sequence of each view.
// partitionsMarker and the named partitions may follow, then settingsMarker and the settings, and then
// lastKeyMarker and the last key.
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
	// settings is nil if the client has returned only the handle, or if 0.6.0 has written the token.
	settings *firstPageSettings
}

// firstPageSettings is what selects the rows of a search iterator, beside its request and its views.
type firstPageSettings struct {
	catalogState
	expiryBoundUnixMs int64
}

// FindExpiryBound returns the bound of the first page of a search iterator, from the views of any page.
func FindExpiryBound(views []*seguepb.IterationView) (boundUnixMs int64) {
	for _, view := range views {
		if boundUnixMs = view.GetExpiryBoundUnixMs(); !view.GetIsRebuilt() {
			break
		}
	}
	return boundUnixMs
}

// appendText appends the bound, the field count, the metric, 1 for a partition field or else 0, and the released IDs.
func (s *firstPageSettings) appendText(text []byte) []byte {
	partitionFlag := 0
	if s.hasPartitionField {
		partitionFlag = 1
	}
	text = fmt.Appendf(
		text,
		"%x.%x.%x.%x",
		uint64(s.expiryBoundUnixMs),
		s.addedFieldCount,
		int32(s.metric),
		partitionFlag,
	)
	for _, id := range s.releasedIDs {
		text = fmt.Appendf(text, ".%x", id)
	}
	return text
}

// parseNumberList returns nil if text is malformed, or has more than maxCount numbers.
func parseNumberList(text string, maxCount int) (numbers []uint64) {
	for digits := range strings.SplitSeq(text, ".") {
		number, err := strconv.ParseUint(digits, 16, 64)
		if numbers = append(numbers, number); err != nil || len(numbers) > maxCount {
			return nil
		}
	}
	return numbers
}

// parseFirstPageSettings returns nil if text is malformed.
func parseFirstPageSettings(text string, namedIDs []uint64) *firstPageSettings {
	const fixedCount = 4
	numbers := parseNumberList(text, fixedCount+schema.MaxPartitionCount)
	if len(numbers) < fixedCount || numbers[1] > schema.MaxFieldCount ||
		numbers[2] > uint64(seguepb.Metric_METRIC_COSINE) {
		return nil
	}
	state := catalogState{int(numbers[1]), seguepb.Metric(numbers[2]), numbers[3] != 0, numbers[fixedCount:], namedIDs}
	return &firstPageSettings{state, int64(numbers[0])}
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
	if t.views != nil && t.settings != nil {
		separator := partitionsMarker
		for _, id := range t.settings.namedIDs {
			text, separator = fmt.Appendf(text, "%s%x", separator, id), "."
		}
		text = t.settings.appendText(append(text, settingsMarker...))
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
	text, encodedSettings, _ := strings.Cut(text, settingsMarker)
	text, encodedIDs, _ := strings.Cut(text, partitionsMarker)
	token.hasMultirowPages = strings.HasPrefix(text, tokenPrefix+"0")
	if token.handle = iterationHandle(readNumber()); token.handle.isValid() {
		token.outputFingerprint = uint32(readNumber())
		token.settings = parseFirstPageSettings(encodedSettings, parseNumberList(encodedIDs, schema.MaxPartitionCount))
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
