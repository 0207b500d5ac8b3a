package bulk

import (
	"bufio"
	"encoding/csv"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordReaderReturnsEachWrittenValue(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	parts := []string{"a", "¦", "§", `"`, ",", "\t", "\r", "\n", "\r\n", " ", strings.Repeat("long", 5)}
	for range 500 {
		delimiter := []rune{',', '\t', '¦'}[random.IntN(3)]
		lineEnd := []string{"\n", "\r\n", "\r", "\r\r\n"}[random.IntN(4)]
		var expected, actual [][]string
		var lines []string
		for range 3 {
			cells := []string{"key", "", ""}
			for range 4 {
				cells[1+random.IntN(2)] += parts[random.IntN(len(parts))]
			}
			var line strings.Builder
			writer := csv.NewWriter(&line)
			writer.Comma = delimiter
			require.NoError(t, writer.WriteAll([][]string{cells}))
			expected, lines = append(expected, cells), append(lines, strings.TrimSuffix(line.String(), "\n"))
		}
		text := strings.Join(lines, lineEnd) + strings.Repeat(lineEnd, random.IntN(2))
		reader := newRecordReader(bufio.NewReaderSize(strings.NewReader(text), 16), delimiter, false)
		row, err := reader.readRecord()
		for ; err == nil; row, err = reader.readRecord() {
			actual = append(actual, row.cells)
		}
		require.ErrorIs(t, err, io.EOF, "%q", text)
		require.Equal(t, expected, actual, "%q", text)
	}
}

func TestDelimitedTextKeepsItsValuesOrIsRefused(t *testing.T) {
	const csvStart, tsvStart = "id,vector,value\n1,[1],", "id\tvector\tvalue\n1\t[1]\t"
	for _, test := range []struct{ name, text, expected, expectedError string }{
		{name: "a.csv", text: "id,vector,value\r\r\n1,[1],boots\r\r\n", expected: `"boots"`},
		{name: "a.csv", text: csvStart + "\"a\r\nb\"\r\n", expected: `"a\r\nb"`},
		{name: "a.csv", text: csvStart + "a\rb\n", expected: `"a\rb"`},
		{name: "a.csv", text: csvStart + "\"a\nb\"\n\n2,[1],5\" screen\n", expectedError: "line 5, value 3"},
		{name: "a.tsv", text: tsvStart + "5\" screen\n", expected: `"5\" screen"`},
		{name: "a.tsv", text: tsvStart + "\"a\n\"\"b\"\"\"\n", expected: `"a\n\"b\""`},
		{name: "a.tsv", text: "\"id\"\tvector\tvalue\n1\t[1]\t\"Hello\"\n", expected: `"Hello"`},
		{name: "a.tsv", text: tsvStart + "\"C#\"\n", expected: `"C#"`},
		{name: "a.tsv", text: tsvStart + "\"if a:\n\tb\"\n", expected: `"if a:\n\tb"`},
		{name: "a.tsv", text: tsvStart + "\"Hello\"\n", expectedError: "needs no quotes"},
		{name: "a.tsv", text: tsvStart + "\"Weird Al\n2\t[1]\t12\"\n", expectedError: "may be several rows"},
		{name: "a.tsv", text: tsvStart + "12\"\n2\t[1]\t\"a, b\"\n", expectedError: "a quote as text"},
		{name: "a.csv", text: csvStart + "1.000000000000000001", expected: "1.000000000000000001"},
		{name: "a.csv", text: csvStart + "9007199254740993.0", expected: "9007199254740993.0"},
		{name: "a.csv", text: csvStart + "1e-400", expected: "1e-400"},
		{name: "a.csv", text: csvStart + "0.10000000000000001", expected: "0.1"},
		{name: "a.csv", text: csvStart + "1.000000000000000056e-01", expected: "0.1"},
		{name: "a.csv", text: csvStart + "0.100000000000000000", expected: "0.1"},
		{name: "a.csv", text: csvStart + "73E0112", expected: `"73E0112"`},
		{name: "a.csv", text: csvStart + "0.5\n1,[1],1e2", expected: "100.0"},
	} {
		service := &memoryService{}
		err := service.importFile(t, writeInput(t, test.name, test.text))
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, test.text)
			require.Nil(t, service.schema)
			continue
		}
		require.NoError(t, err, test.text)
		require.Equal(t, `{"id":1,"vector":[1.0],"value":`+test.expected+"}\n", service.exportText(t), test.text)
	}
}

func TestKeyThatResemblesAnExponentStaysText(t *testing.T) {
	service := &memoryService{}
	require.NoError(t, service.importFile(t, writeInput(t, "a.csv", "id,vector\n12000,[1]\n12E3,[2]\n")))
	require.Equal(t, `{"id":"12000","vector":[1.0]}`+"\n"+`{"id":"12E3","vector":[2.0]}`+"\n", service.exportText(t))
}
