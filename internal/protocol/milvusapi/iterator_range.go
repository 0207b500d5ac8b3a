package milvusapi

import (
	"context"
	"math"
	"math/rand/v2"
	"regexp"
	"strings"

	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/model/schema"
)

// In the first iterator protocol, each later page is a range search from the last score up to a radius that the SDK
// guesses. The SDK ends the iteration after 21 empty pages, so a page may be empty only if no row remains within the
// application's own radius. Only the first page states that one, and so the handle stores it.
const (
	// The IDs from firstUnboundedID on mark an iteration without a radius. As the bits of a radius, they are NaN.
	firstUnboundedID = iterationIDCount - feature.FullFingerprintIDCount
	// A fingerprint offset of 1 to radiusOffsetCount has the low bits of the radius. The ID then has the others, and
	// one of radiusIDCount numbers that gives each iterator its own view.
	radiusOffsetCount = 1 << 16
	radiusIDCount     = iterationIDCount * radiusOffsetCount >> 32
	// The offset hides the low bits of the fingerprint, so that number is those bits plus one of radiusIDChoices.
	// With the two precisions, 16 numbers match.
	radiusIDChoices = 8
)

func sumAllFingerprints(result SearchResult) uint32 {
	return *result.Fingerprint + sumOutputFingerprints(result.Views)
}

// drawRadiusID returns one of candidateIDs that matches result.
func (i *iteration) drawRadiusID(result SearchResult) uint32 {
	return i.candidateIDs.first + (sumAllFingerprints(result)+rand.Uint32N(radiusIDChoices))%radiusIDCount
}

// matchesRadiusID reports whether drawRadiusID can return the iteration's ID for result.
func (i *iteration) matchesRadiusID(result SearchResult) bool {
	return (i.id-sumAllFingerprints(result))%radiusIDCount < radiusIDChoices
}

// searchRangePage returns a page of the first protocol.
func (i *iteration) searchRangePage(ctx context.Context, search SearchRequest, roundDecimal int) (SearchResult, error) {
	hasRoundedCursor := roundDecimal >= 0 && !math.IsInf(float64(*search.MinDistance), 0)
	if i.handle == 0 {
		if hasRoundedCursor {
			return SearchResult{}, newInvalidError(
				"this search iterator cannot combine round_decimal with range_filter",
			)
		}
		return i.searchFirstRangePage(ctx, search)
	}
	if hasRoundedCursor {
		// The filter excludes each returned row that has this rounded score.
		search.MinDistance = new(findFirstUnrounded(*search.MinDistance, roundDecimal))
	}
	if i.id < firstUnboundedID {
		i.maxFingerprintOffset = radiusOffsetCount
	}
	page, err := i.runSearch(ctx, search)
	switch {
	case err != nil || len(page.Distances) > 0:
		return page, err
	case i.fingerprintOffset > 0:
		search.MaxDistance = new(math.Float32frombits(i.id/radiusIDCount*radiusOffsetCount + i.fingerprintOffset - 1))
	case i.id >= firstUnboundedID:
		search.MaxDistance = nil
	default:
		return page, nil
	}
	return i.runSearch(ctx, search)
}

func (i *iteration) searchFirstRangePage(ctx context.Context, search SearchRequest) (SearchResult, error) {
	i.candidateIDs = fullFingerprintIDs
	if search.MaxDistance != nil {
		radiusBits := math.Float32bits(*search.MaxDistance)
		i.candidateIDs = idRange{radiusBits / radiusOffsetCount * radiusIDCount, radiusIDCount}
		i.fingerprintOffset = radiusBits%radiusOffsetCount + 1
	}
	return i.runSearch(ctx, search)
}

// findFirstUnrounded returns the lowest distance that roundScore takes to at least rounded, which is finite.
func findFirstUnrounded(rounded float32, roundDecimal int) float32 {
	low, high := math.Nextafter32(rounded-1, float32(math.Inf(-1))), rounded
	for {
		middle := float32((float64(low) + float64(high)) / 2)
		switch {
		case middle == low || middle == high:
			return high
		case roundScore(middle, roundDecimal) < rounded:
			low = middle
		default:
			high = middle
		}
	}
}

var stringLiteralPattern = regexp.MustCompile(`(?s)"(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*'`)

// keySeparator is between two string keys in the exclusion of a later page.
const keySeparator = `","`

// correctKeyExclusion corrects the `KEY not in [...]` that the SDKs append to the filter of a later page. They do not
// escape the keys. The Java SDK also omits the parentheses around the application's filter, so that the keys would
// exclude rows only from the last operand of an `or`.
func correctKeyExclusion(collection *Collection, text string) string {
	maskLiteral := func(literal string) string { return strings.Repeat("?", len(literal)) }
	operator := schema.FindPrimaryKey(getSchema(collection)).GetName() + " not in ["
	masked, rowFilter := stringLiteralPattern.ReplaceAllStringFunc(text, maskLiteral), ""
	end := strings.LastIndex(masked, " and "+operator)
	// An unescaped quote exposes the text of the later keys, which can have the operator too.
	for end >= 0 && strings.HasSuffix(text, `"]`) && !strings.HasPrefix(text[end:], " and "+operator+`"`) {
		end = strings.LastIndex(masked[:end], " and "+operator)
	}
	if end >= 0 {
		rowFilter, text = "("+text[:end]+") and ", text[end+len(" and "):]
	}
	list, hasStart := strings.CutPrefix(text, operator+`"`)
	if list, hasEnd := strings.CutSuffix(list, `"]`); hasStart && hasEnd {
		text = operator + `"` + strings.ReplaceAll(
			keyEscaper.Replace(list),
			keyEscaper.Replace(keySeparator),
			keySeparator,
		) + `"]`
	}
	return rowFilter + text
}

// checkExcludedKeys refuses a page that repeats a key which correctKeyExclusion has taken for several keys.
func checkExcludedKeys(text string, keys []string) error {
	for _, key := range keys {
		if strings.Contains(key, keySeparator) && strings.Contains(text, `"`+key+`"`) {
			return newInvalidError("this search iterator cannot continue after the key %.255q, because the SDK does "+
				"not escape its quotes; use the SDK's second search iterator", key)
		}
	}
	return nil
}
