package filter

// The memory of a parsed filter for each part of its text, with the nodes that typeRewriter adds.
const (
	termBytes   = 1152
	symbolBytes = 384
	valueBytes  = 64
	// maxUnreservedBytes is the memory up to which a filter needs no reservation.
	maxUnreservedBytes = 32 << 10
)

// ReserveFunc admits totalBytes for the filter that is being parsed. Its error ends the parse.
type ReserveFunc func(totalBytes int) error

// countSymbol omits the commas of a list and the signs of its elements, which become no nodes.
func (p *parser) countSymbol(previous token) {
	if p.token.kind == tokenSymbol && p.token.text != "," && (previous.kind != tokenSymbol || previous.text != ",") {
		p.addMemory(symbolBytes)
	}
}

func (p *parser) addMemory(byteCount int) {
	p.memoryBytes += byteCount
	if p.reserve == nil || p.err != nil || p.memoryBytes <= p.reservedBytes+maxUnreservedBytes {
		return
	}
	p.reservedBytes = p.memoryBytes
	if p.reserveError = p.reserve(p.memoryBytes); p.reserveError != nil {
		p.fail(p.offset, "%v", p.reserveError)
	}
}
