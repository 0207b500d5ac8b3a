version: v2
modules:
  - path: api
breaking:
  use:
    - WIRE
