package milvusapi

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

func sendKeyQuery(
	ctx context.Context, t *testing.T, keys []string, text string, timestamp uint64, parameters ...string,
) (resultKeys []string, sessionTimestamp uint64, err error) {
	response, err := NewServer(&keyListBackend{newKeyBackend(t), keys}).Query(ctx, &milvuspb.QueryRequest{
		CollectionName: testCollectionName, Expr: text, OutputFields: []string{"id"}, GuaranteeTimestamp: timestamp,
		QueryParams: makePairs(parameters...),
	})
	if err != nil {
		return nil, 0, err
	}
	resultKeys = response.GetFieldsData()[0].GetScalars().GetStringData().GetData()
	return append([]string{}, resultKeys...), response.GetSessionTs(), nil
}

// startQueryIterator sends the first request of pymilvus, and returns a function that sends a page.
func startQueryIterator(t *testing.T, keys []string, rowFilter string) (readPage func([]string, string) []string) {
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(userAgentHeader, "grpc-python/1.76.0"))
	_, timestamp, err := sendKeyQuery(ctx, t, keys, rowFilter, 0, "iterator", "True", "limit", "1")
	require.NoError(t, err, rowFilter)
	return func(keys []string, text string) []string {
		resultKeys, _, err := sendKeyQuery(ctx, t, keys, text, timestamp, "iterator", "True", "limit", "100")
		require.NoError(t, err, text)
		return resultKeys
	}
}

func TestSessionTimestampLocatesTheCursorAlsoAfterItsRowIsDeleted(t *testing.T) {
	keys := []string{
		`a\b`,
		`a\\b`,
		`scans\170100`,
		`scansx100`,
		`scans\170101`,
		`docs\`,
		`a" or id > "`,
		`b" and (c`,
		`d) and id > "e`,
		`5" screen`,
		`é\n`,
		`plain`,
	}
	slices.Sort(keys)
	const rowFilter = `id != "é\\" and (id != "y")`
	for format, firstText := range map[string]string{
		`id > "%s"`: "", "(" + rowFilter + `) and id > "%s"`: rowFilter, `id > "%s" and (` + rowFilter + ")": rowFilter,
		`id > "%s" and ( ` + rowFilter + " )": rowFilter,
	} {
		readPage := startQueryIterator(t, keys, firstText)
		for index, key := range keys {
			for _, storedKeys := range [][]string{keys, slices.Delete(slices.Clone(keys), index, index+1)} {
				require.Equal(t, keys[index+1:], readPage(storedKeys, fmt.Sprintf(format, key)), format, key)
			}
		}
	}
}

func TestStoredKeyDoesNotAffectTheOwnFilterOfAnIterator(t *testing.T) {
	keys := []string{`" and id == "b`, "b", "c", `docs\A`, `docs\\A`}
	for text, expected := range map[string][]string{`id > "" and id == "b"`: {"b"}, `id > "docs\\A"`: keys[4:]} {
		require.Equal(t, expected, startQueryIterator(t, keys, text)(keys, text))
	}
}

func TestTimestampOfAnotherFilterOrAnEarlierProxyLeavesTheCursorToTheStoredKeys(t *testing.T) {
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(userAgentHeader, "grpc-java-netty/1.59.1"))
	keys, text := []string{`scans\170100`, `scans\170101`}, `id > "scans\170100" and (id != "y")`
	for logicalValue := range uint64(2 * len(text)) {
		if logicalValue != uint64(len(text)+1) {
			actual, _, err := sendKeyQuery(
				ctx,
				t,
				keys,
				text,
				makeTimestamp(1)|logicalValue,
				"iterator",
				"true",
				"limit",
				"1",
			)
			require.NoError(t, err, logicalValue)
			require.Equal(t, keys[1:], actual, logicalValue)
		}
	}
}

func TestNodeQueryWithoutALimitHasNoCursor(t *testing.T) {
	actual, _, err := sendKeyQuery(newNodeContext(t), t, []string{`' && id == 'b`, "b", "c"}, `id > '' && id == 'b'`, 0)
	require.NoError(t, err)
	require.Equal(t, []string{"b"}, actual)
}

// The page after that key of an iterator without a filter is the same request.
func TestKnownBugStoredKeyThatSpellsAFilterRefusesANodeQuery(t *testing.T) {
	_, err := queryKeys(t, []string{`' && id == 'b`, "b", "c"}, `id > '' && id == 'b'`)
	knownbug.ExpectFailure(t, "BUG-3521", err)
}

// The cursor `scans\170100` has been deleted, and its escapes form the key of another row.
func TestKnownBugDeletedCursorOfNodeIsReadWithItsEscapes(t *testing.T) {
	keys := []string{`scans\170101`, `scansx100`}
	actual, err := queryKeys(t, keys, `id > 'scans\170100'`)
	require.NoError(t, err)
	if !slices.Equal(keys, actual) {
		err = fmt.Errorf("the page is %q, expected %q", actual, keys)
	}
	knownbug.ExpectFailure(t, "BUG-3521", err)
}

// The page of an iterator after the key with two backslashes is the same request.
func TestKnownBugEscapedBoundOfNodeIsReadAsAStoredKey(t *testing.T) {
	actual, err := queryKeys(t, []string{`docs\\y`, `docs\x`, `docs\z`}, `id > 'docs\\y'`)
	require.NoError(t, err)
	if expected := []string{`docs\z`}; !slices.Equal(expected, actual) {
		err = fmt.Errorf("the result is %q, expected %q", actual, expected)
	}
	knownbug.ExpectFailure(t, "BUG-3521", err)
}
