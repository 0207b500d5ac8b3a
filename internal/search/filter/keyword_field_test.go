package filter

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

func TestDeclaredFieldNamedLikeAKeywordCanBeCompared(t *testing.T) {
	parseWithKey := func(keyName, text string) *seguepb.Expression {
		collection := &seguepb.Schema{Fields: []*seguepb.Field{
			{Id: 100, Name: keyName, Type: seguepb.DataType_DATA_TYPE_INT64, PrimaryKey: true},
			{Id: 101, Name: "flag", Type: seguepb.DataType_DATA_TYPE_BOOL, Nullable: true},
		}}
		expression, err := Parse(collection, strings.ReplaceAll(text, "KEY", keyName), nil)
		require.NoError(t, err, "key %q in %q", keyName, text)
		return expression
	}
	for keyName := range strings.FieldsSeq("in like is not and or exists null true False AND") {
		for _, text := range []string{
			"KEY in [1, 2]", "KEY > 1 and KEY <= 5", "(flag) and KEY < 9", "not (KEY == 1) or KEY != 2",
			"true == flag or not flag or exists flag and flag is not null or flag in [False]",
		} {
			require.True(
				t,
				proto.Equal(parseWithKey("id", text), parseWithKey(keyName, text)),
				"key %q in %q",
				keyName,
				text,
			)
		}
	}
}
