package text

import (
	"fmt"
	"testing"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/knownbug"
)

func TestKnownBugStandardTokenizerDividesWordsAtCombiningMarks(t *testing.T) {
	var violation error
	for _, word := range []string{"ไม้", "स्कूल", "re\u0301sume\u0301"} {
		terms := NewAnalyzer(&seguepb.Analyzer{}).CountTerms([]byte(word)).GetTerms()
		if len(terms) != 1 || string(terms[0]) != word {
			violation = fmt.Errorf("the word %q has the terms %q", word, terms)
		}
	}
	knownbug.ExpectFailure(t, "BUG-2222", violation)
}
