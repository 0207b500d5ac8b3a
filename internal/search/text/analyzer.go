// Package text implements keyword search (docs/guide/text-search.md): analyzers, the inverted index of texts and of
// sparse vectors, and the exact top-k search on it. No analyzer output is stored: query nodes derive it from the texts.
package text

import (
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/blevesearch/snowballstem"
	"github.com/blevesearch/snowballstem/english"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	// maxCachedStems and maxCachedTokenBytes bound the memory of an Analyzer.
	maxCachedStems      = 1 << 15
	maxCachedTokenBytes = 32
	// maxUnmarkedBytes exceeds the length of each exception of the stemmer.
	maxUnmarkedBytes = 32
)

// Analyzer divides texts into terms. It is not safe for concurrent use.
type Analyzer struct {
	definition *seguepb.Analyzer
	// unrevised is nil unless definition has TOKENIZER_WORDS.
	unrevised *Analyzer
	// buffers alternate as the output of the filters.
	buffers [2][]byte
	// stems saves the stemmer's work for repeated tokens.
	stems map[string][]byte
}

// NewAnalyzer returns the analyzer of a field. The stop words of each filter of definition are in ascending order.
func NewAnalyzer(definition *seguepb.Analyzer) *Analyzer {
	analyzer := &Analyzer{definition: definition}
	if definition.GetUnrevised() != nil {
		analyzer.unrevised = NewAnalyzer(definition.GetUnrevised())
	}
	return analyzer
}

// isASCIIAlphanumeric is indexed by byte.
var isASCIIAlphanumeric = func() (table [256]bool) {
	for character := range rune(utf8.RuneSelf) {
		table[character] = unicode.IsLetter(character) || unicode.IsDigit(character)
	}
	return table
}()

// ListTerms returns the terms of text in order. Each is valid until the next, and must not be modified.
func (a *Analyzer) ListTerms(text []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for token := range a.listTokens(text) {
			if term := a.filterToken(token); len(term) > 0 && !yield(term) {
				return
			}
		}
	}
}

// listTokens returns the input of the filters.
func (a *Analyzer) listTokens(text []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for start := 0; start < len(text); {
			end, separatorBytes := a.findTokenEnd(text, start)
			if end > start && !yield(text[start:end]) {
				return
			}
			start = end + separatorBytes
		}
	}
}

// findTokenEnd returns the offset and the size of the first separator from start on.
func (a *Analyzer) findTokenEnd(text []byte, start int) (end, separatorBytes int) {
	if a.definition.GetTokenizer() == seguepb.Tokenizer_TOKENIZER_WHITESPACE {
		for end = start; end < len(text); end++ {
			if c := text[end]; c == ' ' || c == '\t' || c == '\n' || c == '\f' || c == '\r' {
				break
			}
		}
		return end, 1
	}
	for end = start; end < len(text); {
		if isASCIIAlphanumeric[text[end]] {
			end++
			continue
		}
		if text[end] < utf8.RuneSelf {
			break
		}
		character, size := utf8.DecodeRune(text[end:])
		isJoined := end > start && isJoiner(character) && HasWholeWords(a.definition)
		if !isJoined && !unicode.In(character, unicode.Letter, unicode.Number, unicode.Other_Alphabetic) {
			return end, size
		}
		end += size
	}
	return end, 1
}

// filterToken returns nil for a token that a filter removes.
func (a *Analyzer) filterToken(token []byte) []byte {
	for _, filter := range a.definition.GetFilters() {
		isRemoved := false
		switch filter.GetType() {
		case seguepb.TokenFilterType_TOKEN_FILTER_TYPE_LOWERCASE:
			token = a.convertToLowercase(token)
		case seguepb.TokenFilterType_TOKEN_FILTER_TYPE_STOP:
			_, isRemoved = slices.BinarySearch(filter.GetStopWords(), string(token))
		case seguepb.TokenFilterType_TOKEN_FILTER_TYPE_ENGLISH_STEMMER:
			token = a.findStem(token)
		case seguepb.TokenFilterType_TOKEN_FILTER_TYPE_LENGTH:
			isRemoved = len(token) > int(filter.GetMaxBytes())
		case seguepb.TokenFilterType_TOKEN_FILTER_TYPE_ASCII_ALPHANUMERIC:
			isRemoved = slices.ContainsFunc(token, func(character byte) bool { return !isASCIIAlphanumeric[character] })
		}
		if isRemoved {
			return nil
		}
	}
	return token
}

func (a *Analyzer) convertToLowercase(token []byte) []byte {
	if !slices.ContainsFunc(token, func(c byte) bool { return c-'A' < 26 || c >= utf8.RuneSelf }) {
		return token
	}
	converted := a.buffers[0][:0]
	for _, character := range string(token) {
		converted = utf8.AppendRune(converted, unicode.ToLower(character))
		// Unicode maps only this character to two, which unicode.ToLower cannot return.
		if character == 'İ' {
			converted = append(converted, "\u0307"...)
		}
	}
	a.buffers = [2][]byte{a.buffers[1], converted}
	return converted
}

func (a *Analyzer) findStem(token []byte) []byte {
	stem, isCached := a.stems[string(token)]
	if isCached {
		return stem
	}
	word := string(token)
	stem = computeStem(word)
	if a.stems == nil || len(a.stems) == maxCachedStems {
		a.stems = map[string][]byte{}
	}
	if len(word) <= maxCachedTokenBytes {
		a.stems[word] = stem
	}
	return stem
}

// computeStem takes linear time. Snowball replaces each "y" that is a consonant by "Y" and back, and copies the word for
// each replacement, so this function does both in place.
func computeStem(word string) []byte {
	marked, hasMark := []byte(word), false
	// The stemmer looks up some short words before it marks them.
	for index := 0; len(marked) > maxUnmarkedBytes && index < len(marked); index++ {
		isFirst := index == 0 || index == 1 && marked[0] == '\''
		if marked[index] == 'y' && (isFirst || strings.IndexByte("aeiouy", marked[index-1]) >= 0) {
			marked[index], hasMark = 'Y', true
		}
	}
	environment := snowballstem.NewEnv(string(marked))
	english.Stem(environment)
	if hasMark {
		return []byte(strings.ReplaceAll(environment.Current(), "Y", "y"))
	}
	return []byte(environment.Current())
}
