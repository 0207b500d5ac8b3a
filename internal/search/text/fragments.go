package text

import (
	"bytes"
	"iter"
	"slices"
	"unicode"

	"golang.org/x/text/unicode/rangetable"

	"github.com/segue-db/segue/api/seguepb"
)

// A release before 0.8.0 reads a field of TOKENIZER_WORDS with Analyzer.unrevised. That divides a word with a joiner into
// fragments, and can keep a stop word, which then is its own only fragment. Such a proxy or query node may serve the field
// during a rollback, and must find the rows that it finds alone:
//
//   - A query has its terms, then querySeparator, then the terms of its fragments. An earlier node has no row with the
//     separator, with a joiner, or with a term that it removes, so it matches the fragments. This release ignores them.
//   - An index has the terms of the fragments too, after fragmentPrefix. Only a query without the separator reads them.

// No term has one of these bytes, which are not UTF-8.
const querySeparator, fragmentPrefix = "\xff", "\xfe"

// joinerBits has a bit for each character of Unicode's first two planes, which have every joiner.
var joinerBits = func() (table [2 << 16 / 64]uint64) {
	for _, class := range []*unicode.RangeTable{unicode.Mn, unicode.Mc, unicode.Join_Control} {
		rangetable.Visit(class, func(character rune) {
			// A variation selector makes an emoji of a digit.
			if !unicode.In(character, unicode.Other_Alphabetic, unicode.Variation_Selector) &&
				int(character/64) < len(table) {
				table[character/64] |= 1 << (character % 64)
			}
		})
	}
	return table
}()

// isJoiner reports whether character continues a word of TOKENIZER_WORDS, although it ends one of TOKENIZER_STANDARD.
func isJoiner(character rune) bool {
	return int(character/64) < len(joinerBits) && joinerBits[character/64]>>(character%64)&1 != 0
}

// HasWholeWords reports whether analyzer, which may be nil, has TOKENIZER_WORDS.
func HasWholeWords(analyzer *seguepb.Analyzer) bool {
	return analyzer.GetTokenizer() == seguepb.Tokenizer_TOKENIZER_WORDS
}

// listFragmentTerms returns the unrevised terms of token if it has a joiner or no term, and otherwise none. Each is valid
// until the next.
func (a *Analyzer) listFragmentTerms(token []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if a.unrevised != nil && (bytes.ContainsFunc(token, isJoiner) || len(a.filterToken(token)) == 0) {
			a.unrevised.ListTerms(token)(yield)
		}
	}
}

func (a *Analyzer) hasFragments(token []byte) bool {
	for range a.listFragmentTerms(token) {
		return true
	}
	return false
}

// BuildQuery returns the distinct terms of text in the order of their first occurrence, each weighted by its count.
// Under TOKENIZER_WORDS, the separator and the other terms of the fragments follow.
func (a *Analyzer) BuildQuery(text []byte) *seguepb.SparseQuery {
	query, indexes := &seguepb.SparseQuery{}, map[string]int{}
	countTerm := func(term []byte, firstCountedIndex int) {
		index, isKnown := indexes[string(term)]
		if !isKnown {
			index, indexes[string(term)] = len(query.Terms), len(query.Terms)
			query.Terms, query.Weights = append(query.Terms, slices.Clone(term)), append(query.Weights, 0)
		}
		if index >= firstCountedIndex {
			query.Weights[index]++
		}
	}
	for term := range a.ListTerms(text) {
		countTerm(term, 0)
	}
	if !HasWholeWords(a.definition) {
		return query
	}
	separatorIndex := len(query.Terms)
	countTerm([]byte(querySeparator), 0)
	for token := range a.listTokens(text) {
		for term := range a.listFragmentTerms(token) {
			countTerm(term, separatorIndex)
		}
	}
	if len(query.Terms) == 1 {
		return &seguepb.SparseQuery{}
	}
	return query
}

// FindSeparator returns the number of terms before the fragments of a query, or -1 if it has no separator.
func FindSeparator(terms [][]byte) int {
	return slices.IndexFunc(terms, func(term []byte) bool { return string(term) == querySeparator })
}

// CopySeparator returns terms, a part of those of queries, with the separator if one of queries has it.
func CopySeparator(terms [][]byte, queries []*seguepb.SparseQuery) [][]byte {
	hasSeparator := func(query *seguepb.SparseQuery) bool { return FindSeparator(query.GetTerms()) >= 0 }
	if FindSeparator(terms) < 0 && slices.ContainsFunc(queries, hasSeparator) {
		return append(terms, []byte(querySeparator))
	}
	return terms
}

// GetFragmentTerm returns the term under which an index of TOKENIZER_WORDS lists the fragments that equal term.
func GetFragmentTerm(term []byte) []byte { return append([]byte(fragmentPrefix), term...) }

// ResolveQuery returns the terms to look up for query in an index of analyzer. It does not modify query, which may
// lack weights.
func ResolveQuery(analyzer *seguepb.Analyzer, query *seguepb.SparseQuery) *seguepb.SparseQuery {
	if !HasWholeWords(analyzer) {
		return query
	}
	terms, weights := query.GetTerms(), query.GetWeights()
	if termCount := FindSeparator(terms); termCount >= 0 {
		return &seguepb.SparseQuery{Terms: terms[:termCount], Weights: weights[:min(termCount, len(weights))]}
	}
	resolved := &seguepb.SparseQuery{Terms: slices.Clone(terms), Weights: slices.Concat(weights, weights)}
	for _, term := range terms {
		resolved.Terms = append(resolved.Terms, GetFragmentTerm(term))
	}
	return resolved
}

// GetRowAnalyzer returns the analyzer whose terms are compared with terms, those of a query for a field of analyzer.
func GetRowAnalyzer(analyzer *seguepb.Analyzer, terms [][]byte) *seguepb.Analyzer {
	if HasWholeWords(analyzer) && FindSeparator(terms) < 0 {
		return analyzer.GetUnrevised()
	}
	return analyzer
}
