package rest

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/fuzztest"
)

func checkParse(t *testing.T, text string) {
	actual, length := parseFloat32([]byte(text))
	expected, err := strconv.ParseFloat(text, 32)
	isValid := err == nil && json.Valid([]byte(text))
	if isParsed := length > 0 &&
		length == len(text); isParsed != isValid ||
		isValid && math.Float32bits(actual) != math.Float32bits(float32(expected)) {
		t.Fatalf("%q parses to %v with length %d, expected %v (%v)", text, actual, length, expected, err)
	}
}

func checkFormat(t *testing.T, value float32) {
	text := string(appendFloat32(nil, value))
	parsed, err := strconv.ParseFloat(text, 32)
	if err != nil || math.Float32bits(float32(parsed)) != math.Float32bits(value) || !json.Valid([]byte(text)) ||
		len(
			text,
		) > max(
			len(strconv.FormatFloat(float64(value), 'f', -1, 32)),
			len(strconv.FormatFloat(float64(value), 'g', -1, 32)),
		) {
		t.Fatalf("%v is formatted as %q", value, text)
	}
}

func TestFloat32ConversionsAgreeWithStrconv(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		value := float32(math.Ldexp(random.NormFloat64(), random.IntN(100)-60))
		checkFormat(t, value)
		checkFormat(t, float32(random.IntN(2_000_000)-1_000_000)/float32(math.Pow10(random.IntN(8))))
		// A number near the midpoint of two values is where rounding twice goes wrong.
		midpoint := (float64(value) + float64(math.Nextafter32(value, 0))) / 2
		checkParse(t, strconv.FormatFloat(midpoint, "efg"[random.IntN(3)], random.IntN(26)-1, 64))
	}
}

func FuzzFloat32(f *testing.F) {
	for _, text := range []string{"", "-", "-0", "01", "1.", ".5", "+1", "1e", "1e+2", "1e39", "1e-50", "16777217", "18446744073709551617", "0.00000000000000000000001", "NaN"} {
		f.Add(text, float32(len(text))/3)
	}
	f.Fuzz(func(t *testing.T, text string, value float32) {
		fuzztest.LimitAllocation(t, len(text))
		if checkParse(t, text); value-value == 0 {
			checkFormat(t, value)
		}
	})
}

func BenchmarkVector(b *testing.B) {
	random, values := rand.New(rand.NewPCG(1, 2)), make([]float32, 100_000)
	for index := range values {
		values[index] = float32(random.NormFloat64() / 28)
	}
	text, err := json.Marshal(values)
	require.NoError(b, err)
	output := &encoder{}
	for name, convert := range map[string]func(){
		"decode/encoding-json": func() { _ = json.Unmarshal(text, &values) },
		"decode/scanner":       func() { _, _ = (&scanner{text: text}).readVector(values[:0]) },
		"skip/scanner":         func() { _, _ = (&scanner{text: text}).skipValue() },
		"encode/encoding-json": func() { _, _ = json.Marshal(values) },
		"encode/encoder":       func() { output.text = output.text[:0]; output.writeVector(values) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				convert()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(values)), "ns/element")
		})
	}
}
