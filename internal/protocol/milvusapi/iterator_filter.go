package milvusapi

import (
	"context"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
)

// A query iterator of pymilvus or Java begins with a request that has only the application's filter, and returns the
// session timestamp of that response in each page. Its logical bits have 1 plus the filter's length, which locates the
// cursor exactly. They are 0 if the filter is too long, or if a proxy up to 0.8.0 has issued the timestamp.

// addFilterLength returns the session timestamp of a query with text. timestamp is 0 outside of an iterator.
func addFilterLength(timestamp uint64, text string) uint64 {
	if timestamp == 0 || len(text)+1 >= 1<<logicalBits {
		return timestamp
	}
	return timestamp | uint64(len(text)+1)
}

// findQueryParameter returns false if request has no parameter with key.
func findQueryParameter(request *milvuspb.QueryRequest, key string) (value string, isFound bool) {
	pairs := request.GetQueryParams()
	index := slices.IndexFunc(pairs, func(pair *commonpb.KeyValuePair) bool { return pair.GetKey() == key })
	if index < 0 {
		return "", false
	}
	return pairs[index].GetValue(), true
}

// locateCursor returns the cursor of a request of such an iterator, or the zero span if it has none. isKnown is false
// for any other request.
func locateCursor(ctx context.Context, keyName string, request *milvuspb.QueryRequest) (span cursorSpan, isKnown bool) {
	userAgent, timestamp := getHeader(ctx, userAgentHeader), request.GetGuaranteeTimestamp()
	if _, isPage := findQueryParameter(
		request,
		"iterator",
	); !isPage ||
		!isPythonSDK(userAgent) && !isJavaSDK(userAgent) {
		return span, false
	}
	if limit, _ := findQueryParameter(request, "limit"); timestamp == 0 {
		return span, limit == "1"
	}
	text, filterLength := request.GetExpr(), int(timestamp%(1<<logicalBits))-1
	switch {
	case timestamp>>logicalBits == 0 || filterLength < 0 || filterLength > len(text):
		return span, false
	case filterLength == len(text):
		return span, true
	}
	operator := keyName + ` > "`
	hasCursor := func(prefix, suffix string) bool {
		span = cursorSpan{len(prefix), len(text) - len(suffix)}
		return span.start <= span.end && strings.HasPrefix(text, prefix) && strings.HasSuffix(text, suffix)
	}
	if filterLength == 0 {
		isKnown = hasCursor(operator, `"`)
		return span, isKnown
	}
	// These are the forms of pymilvus 2, pymilvus 3 and Java. Only the length of the filter matters.
	getFilterBefore := func(suffixLength int) string {
		end := max(len(text)-suffixLength, filterLength)
		return text[end-filterLength : end]
	}
	isKnown = hasCursor("("+text[1:1+filterLength]+") and "+operator, `"`) ||
		hasCursor(operator, `" and (`+getFilterBefore(1)+")") || hasCursor(operator, `" and ( `+getFilterBefore(2)+" )")
	return span, isKnown
}
