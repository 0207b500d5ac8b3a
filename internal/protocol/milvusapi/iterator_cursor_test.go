package milvusapi

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// keyListBackend has a row for each of keys, which are sorted.
type keyListBackend struct {
	*keyBackend
	keys []string
}

func (b *keyListBackend) Query(ctx context.Context, collection *Collection, options ReadOptions) (column.Batch, error) {
	rows := column.Batch{schema.NewColumn(schema.FindPrimaryKey(getSchema(collection)))}
	for _, b.key = range b.keys {
		row, err := b.keyBackend.Query(ctx, collection, options)
		if err != nil {
			return nil, err
		}
		if row.Len() > 0 && rows.Len() < options.Limit {
			rows[0].Append([]byte(b.key))
		}
	}
	return rows, nil
}

// queryKeys sends text as the Node SDK if it has that SDK's quotes, and otherwise as a page of another SDK's iterator.
func queryKeys(t *testing.T, keys []string, text string) ([]string, error) {
	ctx, request := t.Context(), &milvuspb.QueryRequest{
		CollectionName: testCollectionName, Expr: text, OutputFields: []string{"id"},
	}
	if strings.HasPrefix(text, "id > '") {
		ctx, request.QueryParams = newNodeContext(t), makePairs("limit", "100")
	} else {
		request.QueryParams = makePairs("iterator", "False")
	}
	response, err := NewServer(&keyListBackend{newKeyBackend(t), keys}).Query(ctx, request)
	if err != nil {
		return nil, err
	}
	return append([]string{}, response.GetFieldsData()[0].GetScalars().GetStringData().GetData()...), nil
}

var cursorFormats = []string{
	`id > "%s"`, `(id != "x" and (id != "y")) and id > "%s"`, `id > "%s" and (id != "x" and (id != "y"))`,
	`id > '%s'`, `id > '%s' && id != 'x' && id != 'y'`,
}

func TestQueryIteratorContinuesAfterAnUnescapedKey(t *testing.T) {
	keys := []string{
		`C:\Users\a`, `\\nas\reports`, `docs\`, `docs\report0`, `docs\report1`, `scans\170100`, `scans\170101`, `plain`,
		`o'brien`, `5" screen`, `["a","b"]`, `q\"r`, `b" and (c`, `c' && d`, `d) and id > "e`, `50\%`,
	}
	slices.Sort(keys)
	for _, format := range cursorFormats {
		for index, key := range keys {
			actual, err := queryKeys(t, keys, fmt.Sprintf(format, key))
			require.NoError(t, err, format, key)
			require.Equal(t, keys[index+1:], actual, format, key)
		}
	}
}

func TestQueryIteratorContinuesAfterADeletedKeyOrFails(t *testing.T) {
	for _, format := range cursorFormats {
		for _, key := range []string{`docs\`, `docs\Users`, `docs\report0`} {
			actual, err := queryKeys(t, []string{`a`, `docs\report1`}, fmt.Sprintf(format, key))
			require.NoError(t, err, format, key)
			require.Equal(t, []string{`docs\report1`}, actual, format, key)
		}
		_, err := queryKeys(t, []string{`scans\170101`}, fmt.Sprintf(format, `scans\170100`))
		require.ErrorContains(t, err, "unescaped cursor")
		_, err = queryKeys(t, []string{`a\b`, `a\\b`}, fmt.Sprintf(format, `a\\b`))
		require.ErrorContains(t, err, "unescaped cursor")
	}
}

func TestStoredKeyDoesNotReplaceTheConditionsOfAValidFilter(t *testing.T) {
	for key, text := range map[string]string{
		`a" or id > "`:   `id > "a" or id > ""`,
		`" and id == "b`: `id > "" and id == "b"`,
		`' && id == 'b`:  `id > '' && id == 'b'`,
	} {
		_, err := queryKeys(t, []string{key, "b", "c"}, text)
		require.ErrorContains(t, err, "unescaped cursor", text)
	}
}

func TestApplicationKeyBoundKeepsItsEscapes(t *testing.T) {
	keys := []string{`docs\A`, `docs\B`, `docs\c`}
	for text, expected := range map[string][]string{
		`id > "docs\\A"`:                     keys[1:],
		`id > 'docs\\A'`:                     keys[1:],
		`(id > "docs\\")`:                    keys,
		`id > "docs\\" and id < "docs\\c"`:   keys[:2],
		`id > 'docs' && id != 'docs\\A'`:     keys[1:],
		`id > "docs" and (id != "docs\\A")`:  keys[1:],
		`(id != "docs\\A") and id > "docs0"`: keys[1:],
	} {
		actual, err := queryKeys(t, keys, text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{`id > "a" and vector == "b"`, `id > "`, `id > '`, `() and id > "`} {
		_, err := queryKeys(t, keys, text)
		require.ErrorContains(t, err, "invalid filter", text)
	}
}

func TestKeyExclusionOfASearchIteratorIsVerbatim(t *testing.T) {
	backend := &keyListBackend{keyBackend: newKeyBackend(t)}
	excluded := []string{
		`docs\`,
		`docs\report`,
		`C:\Users`,
		`5" screen`,
		`o'brien`,
		`"`,
		`a\"b`,
		`x,`,
		`" and id not in [1`,
		` and id not in [2`,
	}
	backend.keys = append([]string{"kept"}, excluded...)
	exclusion := `id not in ["` + strings.Join(excluded, `","`) + `"]`
	for _, rowFilter := range []string{"", `id != "\\" or id == "y" and `, `(id != "y" and id not in ["z"]) and `} {
		text := correctKeyExclusion(backend.collection, rowFilter+exclusion)
		expression, err := parseFilter(nil, backend.collection, text, nil)
		require.NoError(t, err, text)
		rows, err := backend.Query(t.Context(), backend.collection, ReadOptions{Filter: expression, Limit: 100})
		require.NoError(t, err)
		require.Equal(t, 1, rows.Len(), text)
	}
	require.NoError(t, checkExcludedKeys(exclusion, []string{`kept`, `a","b`}))
	require.ErrorContains(t, checkExcludedKeys(`id not in ["a","b"]`, []string{`a","b`}), "does not escape")
}
