package milvusapi

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	filterLowercase    = seguepb.TokenFilterType_TOKEN_FILTER_TYPE_LOWERCASE
	filterStop         = seguepb.TokenFilterType_TOKEN_FILTER_TYPE_STOP
	filterStemmer      = seguepb.TokenFilterType_TOKEN_FILTER_TYPE_ENGLISH_STEMMER
	filterLength       = seguepb.TokenFilterType_TOKEN_FILTER_TYPE_LENGTH
	filterAlphanumeric = seguepb.TokenFilterType_TOKEN_FILTER_TYPE_ASCII_ALPHANUMERIC

	maxTokenFilterCount = 16
	// englishListName stands for englishStopWords in a list of stop words.
	englishListName = "_english_"
	// englishStopWords is Lucene's list.
	englishStopWords = `a an and are as at be but by for if in into is it no not of on or such that the their then there
		these they this to was will with`
)

// decodeAnalyzer converts the type parameter analyzer_params. The default is the standard analyzer.
func decodeAnalyzer(text string) (*seguepb.Analyzer, error) {
	if isUnset(text) {
		text = "{}"
	}
	if len(text) > maxAttributeBytes {
		return nil, newInvalidError("analyzer_params has %d bytes, and the limit is %d", len(text), maxAttributeBytes)
	}
	parameters := gjson.Parse(text)
	if !gjson.Valid(text) || !parameters.IsObject() {
		return nil, newInvalidError("analyzer_params is %.64q, expected a JSON object", text)
	}
	if !parameters.Get("tokenizer").Exists() {
		return decodeBuiltInAnalyzer(parameters)
	}
	if err := checkAnalyzerMembers(parameters, "tokenizer", "filter"); err != nil {
		return nil, err
	}
	analyzer := &seguepb.Analyzer{}
	switch name := getComponentType(parameters.Get("tokenizer")); name {
	case "standard":
	case "whitespace":
		analyzer.Tokenizer = seguepb.Tokenizer_TOKENIZER_WHITESPACE
	default:
		return nil, newUnsupportedError("the tokenizer %.64q; the tokenizers are standard and whitespace", name)
	}
	definitions := parameters.Get("filter").Array()
	if len(definitions) > maxTokenFilterCount {
		return nil, newInvalidError(
			"the analyzer has %d filters, and the limit is %d",
			len(definitions),
			maxTokenFilterCount,
		)
	}
	for _, definition := range definitions {
		filter, err := decodeTokenFilter(definition)
		if err != nil {
			return nil, err
		}
		analyzer.Filters = append(analyzer.Filters, filter)
	}
	return analyzer, nil
}

func decodeBuiltInAnalyzer(parameters gjson.Result) (*seguepb.Analyzer, error) {
	analyzer := &seguepb.Analyzer{Filters: []*seguepb.TokenFilter{{Type: filterLowercase}}}
	stopWords := parameters.Get("stop_words").Array()
	switch name := cmp.Or(parameters.Get("type").String(), "standard"); name {
	case "standard":
	case "english":
		analyzer.Filters = append(analyzer.Filters, &seguepb.TokenFilter{Type: filterStemmer})
		stopWords = append(stopWords, gjson.Result{Type: gjson.String, Str: englishListName})
	default:
		return nil, newUnsupportedError("the analyzer %.64q; the analyzers are standard and english", name)
	}
	if len(stopWords) > 0 {
		filter, err := decodeStopFilter(stopWords)
		if err != nil {
			return nil, err
		}
		analyzer.Filters = append(analyzer.Filters, filter)
	}
	return analyzer, checkAnalyzerMembers(parameters, "type", "stop_words")
}

// getComponentType returns the name of a tokenizer or a filter, which is a string or an object with a type.
func getComponentType(definition gjson.Result) string {
	if definition.IsObject() {
		return definition.Get("type").String()
	}
	return definition.String()
}

func checkAnalyzerMembers(object gjson.Result, names ...string) error {
	for name := range object.Map() {
		if !slices.Contains(names, name) {
			return newUnsupportedError("the member %.64q in analyzer_params, beside %q", name, names)
		}
	}
	return nil
}

func decodeTokenFilter(definition gjson.Result) (filter *seguepb.TokenFilter, err error) {
	members := []string{"type"}
	switch name := getComponentType(definition); name {
	case "lowercase":
		filter = &seguepb.TokenFilter{Type: filterLowercase}
	case "alphanumonly":
		filter = &seguepb.TokenFilter{Type: filterAlphanumeric}
	case "stop":
		members = append(members, "stop_words")
		filter, err = decodeStopFilter(definition.Get("stop_words").Array())
	case "stemmer":
		members, filter = append(members, "language"), &seguepb.TokenFilter{Type: filterStemmer}
		if language := definition.Get("language").String(); !strings.EqualFold(language, "english") {
			err = newUnsupportedError("the stemmer language %.64q; the only one is english", language)
		}
	case "length":
		var maxBytes int
		maxBytes, err = parseInteger("max of the length filter", definition.Get("max").Raw, 1, maxStringBytes)
		members, filter = append(members, "max"), &seguepb.TokenFilter{Type: filterLength, MaxBytes: uint32(maxBytes)}
	default:
		err = newUnsupportedError(
			"the token filter %.64q; the filters are lowercase, stop, stemmer, length and alphanumonly", name)
	}
	return filter, cmp.Or(err, checkAnalyzerMembers(definition, members...))
}

func decodeStopFilter(words []gjson.Result) (*seguepb.TokenFilter, error) {
	filter := &seguepb.TokenFilter{Type: filterStop}
	for _, word := range words {
		switch {
		case word.Type != gjson.String:
			return nil, newInvalidError("stop_words has %.64s, expected a string", word.Raw)
		case word.Str == englishListName:
			filter.StopWords = append(filter.StopWords, strings.Fields(englishStopWords)...)
		case len(word.Str) > 2 && strings.HasPrefix(word.Str, "_") && strings.HasSuffix(word.Str, "_"):
			return nil, newUnsupportedError("the stop word list %.64q; the only one is %s", word.Str, englishListName)
		default:
			filter.StopWords = append(filter.StopWords, word.Str)
		}
	}
	slices.Sort(filter.StopWords)
	filter.StopWords = slices.Compact(filter.StopWords)
	return filter, nil
}
