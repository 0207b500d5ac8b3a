# Added fields, partitions and TTL
