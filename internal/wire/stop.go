package wire

// CommandStop ends a generation for a shutdown of the cluster. It has no body, and needs Version6.
const CommandStop CommandKind = 96
