package filter

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/search/text"
)

// parseTextMatch parses the arguments of text_match(field, "words", minimum_should_match=N), of which the last is optional.
func (p *parser) parseTextMatch() operand {
	p.expectSymbol("(")
	subject := p.parseField()
	if p.err == nil && !subject.field.GetEnableMatch() {
		p.fail(subject.offset, "TEXT_MATCH needs a VarChar field with enable_match, found %s", subject.describe())
	}
	p.expectSymbol(",")
	query := p.parsePrimary()
	if query.expression != nil || query.kind != kindString {
		p.fail(query.offset, "TEXT_MATCH needs a string constant, found %s", query.describe())
	}
	minCount := makeConstant(query.offset, makeInteger(1))
	if p.acceptSymbol(",") {
		if p.token.kind != tokenIdentifier || !strings.EqualFold(p.token.text, "minimum_should_match") ||
			!strings.HasPrefix(strings.TrimSpace(p.text[p.offset:]), "=") {
			p.failUnexpected("minimum_should_match=N")
			return operand{}
		}
		// "=" is no symbol elsewhere.
		p.offset += strings.IndexByte(p.text[p.offset:], '=') + 1
		p.advance()
		minCount = p.parsePrimary()
	}
	if count := minCount.constant; count.kind != kindNumber || count.form != formSigned || count.bits < 1 {
		p.fail(minCount.offset, "minimum_should_match must be a positive integer")
	}
	if p.expectSymbol(")"); p.err != nil {
		return operand{}
	}
	// Each term takes at least two bytes with its separator.
	if p.countValues(query.offset, len(query.constant.text)/2); p.err != nil {
		return operand{}
	}
	analyzer := text.NewAnalyzer(text.GetAnalyzer(subject.field, p.attributes))
	terms := analyzer.BuildQuery([]byte(query.constant.text)).GetTerms()
	values := &seguepb.ValueSet{Strings: terms, Integers: []int64{minCount.constant.bits}}
	return p.buildNode(operatorTextMatch, kindBoolean, values, subject)
}

// textMatch matches the texts that have at least minCount of terms.
type textMatch struct {
	subject  *reference
	terms    *valueSet
	minCount int
	negated  bool
	// elements is the target of the index of the field's terms, or nil if that cannot narrow the condition.
	elements *reference
	// analyzers lets concurrent evaluations share the Program.
	analyzers sync.Pool
}

func (c *compiler) compileTextMatch(expression *seguepb.Expression, negated bool, depth int) predicate {
	subject, isReference := c.compileOperand(expression, 0, 1, depth).(*reference)
	values := expression.GetValues()
	if !isReference || subject.analyzer == nil || len(values.GetIntegers()) != 1 || values.GetIntegers()[0] < 1 {
		c.fail("%v needs a field with an analyzer, and one positive integer", expression.GetOperator())
		return disjunction{}
	}
	match := &textMatch{subject: subject, minCount: int(values.GetIntegers()[0]), negated: negated}
	terms := text.ResolveQuery(subject.analyzer, &seguepb.SparseQuery{Terms: values.GetStrings()}).GetTerms()
	match.terms = newValueSet(decodeValues(&seguepb.ValueSet{Strings: terms}))
	rowAnalyzer := text.GetRowAnalyzer(subject.analyzer, values.GetStrings())
	match.analyzers.New = func() any { return text.NewAnalyzer(rowAnalyzer) }
	if !negated && len(match.terms.scalars) < match.minCount {
		return disjunction{}
	}
	if !negated {
		elements := *subject
		elements.key.isElements = true
		match.elements = &elements
	}
	return match
}

func (m *textMatch) matchesRow(e *evaluator, row int) bool {
	v := m.subject.evaluate(e, row)
	if v.kind != kindString || e.checkpoint.ShouldStop(5*time.Duration(len(v.text))) {
		return false
	}
	analyzer := m.analyzers.Get().(*text.Analyzer)
	defer m.analyzers.Put(analyzer)
	found := make([]int, 0, 16)
	for term := range analyzer.ListTerms(e.columns[m.subject.columnIndex].Bytes(row)) {
		if index := m.terms.find(makeString(viewString(term)), nil); index >= 0 && !slices.Contains(found, index) {
			if found = append(found, index); len(found) == m.minCount {
				return !m.negated
			}
			e.checkpoint.ShouldStop(time.Duration(len(found)))
		}
	}
	return m.negated
}

// appendTermSpans omits the most frequent terms, which alone are too few for a match.
func (s *Selection) appendTermSpans(index *scalarIndex, leaf *textMatch) {
	start := len(s.spans)
	for _, term := range leaf.terms.scalars {
		if s.checkpoint.ShouldStop(searchTime) {
			return
		}
		s.spans = append(s.spans, index.findElementSpan(term))
	}
	slices.SortFunc(s.spans[start:], func(left, right span) int { return len(left.getRows()) - len(right.getRows()) })
	s.truncateSpans(len(s.spans) - (leaf.minCount - 1))
}

// indexTerms is indexElements for the terms of texts.
func (b *indexBuilder) indexTerms() {
	inverted := text.BuildIndex(b.source.analyzer, &b.values, b.checkpoint)
	if inverted == nil {
		return
	}
	postingCount := 0
	for term, postings := range inverted.ListTerms() {
		b.dictionary, postingCount = append(b.dictionary, makeString(term)), postingCount+len(postings)
	}
	slices.SortFunc(b.dictionary, b.compareValues)
	b.rows, b.starts = make([]uint32, 0, postingCount), make([]uint32, 1, len(b.dictionary)+1)
	for _, term := range b.dictionary {
		postings := inverted.FindPostings([]byte(term.text), b.rowCount)
		if b.checkpoint.ShouldStop(comparisonTime + time.Duration(len(postings))) {
			return
		}
		for _, posting := range postings {
			b.rows = append(b.rows, posting.Row)
		}
		b.starts = append(b.starts, uint32(len(b.rows)))
	}
}
