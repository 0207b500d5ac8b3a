package filter

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackslashesAndByteEscapesMatchTheirOwnRows(t *testing.T) {
	var rows []testRow
	for id, name := range []string{`docs\old\a`, "docsold", "docs%", "a\u00a0b", "x\u4e2d"} {
		rows = append(rows, testRow{"id": id, "name": name})
	}
	table := makeTable(t, rows)
	for text, expectedRow := range map[string]uint32{
		`name like "docs\\old%"`:   0,
		`name like "docs\\\\old%"`: 0,
		`name like {pattern}`:      0,
		`name like "docs\%"`:       2,
		`name == 'a\xa0b'`:         3,
		`name in ['a\xa0b', 'c']`:  3,
		`name == 'a\xc2\xa0b'`:     3,
		`"x" <= name < "x\xff"`:    4,
		`name like "x\xe4%"`:       4,
	} {
		program := compileText(t, text, map[string]any{"pattern": `%\old%`})
		require.Equal(t, []uint32{expectedRow}, selectRows(program, table), text)
	}
}
