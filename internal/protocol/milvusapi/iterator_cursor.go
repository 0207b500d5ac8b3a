package milvusapi

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

// A query iterator adds `KEY > "LAST_KEY"` to the application's filter, and no SDK escapes that key. The application's
// own filter can have the same form with escapes, so the stored keys decide unless locateCursor can
// (journal/protocol/iterator-cursors.md).

// maxCursorCount bounds the positions at which a cursor is tried. A key adds one for each separator that it contains.
const maxCursorCount = 16

var keyEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, `'`, `\'`)

// cursorSpan is the byte range of a filter that can be an unescaped key, without its quotes.
type cursorSpan struct{ start, end int }

// listCursorSpans returns the ranges of text at which the caller's SDK may have put a string key. The first one is the
// shortest for its form.
func listCursorSpans(ctx context.Context, keyName string, request *milvuspb.QueryRequest) (spans []cursorSpan) {
	// The pages that skip an offset have the value false. Node sends no such parameter, but always a limit.
	_, isPage := findQueryParameter(request, "iterator")
	text, quote, separator := request.GetExpr(), `"`, `" and (`
	if isNodeSDK(getHeader(ctx, userAgentHeader)) {
		quote, separator = `'`, `' && `
		_, isPage = findQueryParameter(request, "limit")
	}
	if !isPage {
		return nil
	}
	operator, last := keyName+" > "+quote, len(text)-1
	if strings.HasPrefix(text, operator) {
		for end := len(operator); len(spans) < maxCursorCount; end++ {
			index := strings.Index(text[end:], separator)
			if index < 0 {
				break
			}
			end += index
			spans = append(spans, cursorSpan{len(operator), end})
		}
		if len(operator) <= last && strings.HasSuffix(text, quote) {
			spans = append(spans, cursorSpan{len(operator), last})
		}
	} else if strings.HasPrefix(text, "(") && strings.HasSuffix(text, quote) {
		operator = ") and " + operator
		for end := last; len(spans) < maxCursorCount; {
			if end = strings.LastIndex(text[:end], operator); end < 0 {
				break
			}
			spans = append(spans, cursorSpan{end + len(operator), last})
		}
	}
	return spans
}

// escapeKey returns the filter in which the span means its own bytes.
func (c cursorSpan) escapeKey(text string) string {
	return text[:c.start] + keyEscaper.Replace(text[c.start:c.end]) + text[c.end:]
}

// parseQueryFilter is parseFilter for a query, which may be a page of an iterator.
func (s *Server) parseQueryFilter(
	ctx context.Context, collection *Collection, request *milvuspb.QueryRequest,
) (*seguepb.Expression, error) {
	parseText := func(text string) (*seguepb.Expression, error) {
		return parseFilter(findReservation(ctx), collection, text, request.GetExprTemplateValues())
	}
	text, keyField := request.GetExpr(), schema.FindPrimaryKey(getSchema(collection))
	if keyField.GetType() != schema.TypeString {
		return parseText(text)
	}
	if span, isKnown := locateCursor(ctx, keyField.GetName(), request); isKnown {
		return parseText(span.escapeKey(text))
	}
	spans := listCursorSpans(ctx, keyField.GetName(), request)
	needsEscapes := func(span cursorSpan) bool {
		return strings.ContainsAny(text[span.start:span.end], `\`+text[span.end:span.end+1])
	}
	if !slices.ContainsFunc(spans, needsEscapes) {
		return parseText(text)
	}
	switch span, isFound, err := s.findStoredCursor(ctx, collection, text, spans); {
	case err != nil:
		return nil, err
	case isFound && span == cursorSpan{}:
		return parseText(text)
	case isFound:
		verbatim, err := parseText(span.escapeKey(text))
		cursor := text[span.start:span.end]
		_, isLiteral := filter.ParseString(text[span.start-1 : span.end+1])
		if err != nil || isLiteral {
			return verbatim, err
		}
		// Any writer can store a key that spells the conditions of another client's filter.
		if written, err := parseText(text); err == nil {
			return written, s.checkSameRows(ctx, collection, written, verbatim, cursor)
		} else if errors.Is(err, ErrUnavailable) {
			return nil, err
		}
		return verbatim, nil
	}
	// The cursor's row has been deleted, or text is the application's own.
	span := spans[0]
	expression, err := parseText(text)
	_, isLiteral := filter.ParseString(text[span.start-1 : span.end+1])
	switch hasQuote := strings.Contains(text[span.start:span.end], text[span.end:span.end+1]); {
	case err != nil && !hasQuote && !isLiteral:
		return parseText(span.escapeKey(text))
	case err != nil || !isLiteral || !needsEscapes(span):
		return expression, err
	}
	verbatim, err := parseText(span.escapeKey(text))
	if err != nil {
		return nil, err
	}
	return expression, s.checkSameRows(ctx, collection, expression, verbatim, text[span.start:span.end])
}

// findStoredCursor returns the span that is the key of a row, or the zero span if a row has the key that a span means
// with its escapes. Several such rows are an error.
func (s *Server) findStoredCursor(
	ctx context.Context, collection *Collection, text string, spans []cursorSpan,
) (span cursorSpan, isFound bool, err error) {
	keyField := schema.FindPrimaryKey(getSchema(collection))
	spansByKey := map[string]cursorSpan{}
	for _, span := range spans {
		// An escape has at most 10 bytes, so a longer span is no key.
		if span.end-span.start > 10*int(keyField.GetMaxLength()) {
			continue
		}
		if decoded, isLiteral := filter.ParseString(text[span.start-1 : span.end+1]); isLiteral {
			spansByKey[decoded] = cursorSpan{}
		}
		spansByKey[text[span.start:span.end]] = span
	}
	if len(spansByKey) == 0 {
		return cursorSpan{}, false, nil
	}
	keys := schema.NewColumn(keyField)
	for key := range spansByKey {
		keys.Append([]byte(key))
	}
	rows, err := s.backend.Query(
		ctx, collection, ReadOptions{Strong: true, Filter: filter.MatchValues(keyField, &keys), Limit: 2},
	)
	switch {
	case err != nil || rows.Len() == 0:
		return cursorSpan{}, false, err
	case rows.Len() > 1:
		return cursorSpan{}, false, newCursorError(text[spans[0].start:spans[0].end])
	}
	return spansByKey[string(rows.Keys().Bytes(0))], true, nil
}

// checkSameRows refuses a page if a row matches only one of two interpretations of its cursor.
func (s *Server) checkSameRows(
	ctx context.Context, collection *Collection, decoded, verbatim *seguepb.Expression, cursor string,
) error {
	difference := &seguepb.Expression{
		Operator: seguepb.FilterOperator_FILTER_OPERATOR_OR,
		Operands: []*seguepb.Expression{subtractFilter(decoded, verbatim), subtractFilter(verbatim, decoded)},
	}
	rows, err := s.backend.Query(ctx, collection, ReadOptions{Strong: true, Filter: difference, Limit: 1})
	if err != nil || rows.Len() == 0 {
		return err
	}
	return newCursorError(cursor)
}

// subtractFilter returns "included and not excluded".
func subtractFilter(included, excluded *seguepb.Expression) *seguepb.Expression {
	return filter.And(included, &seguepb.Expression{
		Operator: seguepb.FilterOperator_FILTER_OPERATOR_NOT, Operands: []*seguepb.Expression{excluded},
	})
}

func newCursorError(cursor string) error {
	return newInvalidError(
		"the key bound %.255q can be an iterator's unescaped cursor or a string with escapes, which "+
			"select different rows; page with query and a template value, or put your own bound in parentheses",
		cursor,
	)
}
