"""Verifies parts of a byte array against its BLAKE3 hash: the SliceProof of docs/formats.md."""

import struct
from dataclasses import dataclass

from encoding import Reader, VerificationError, derive_key, require

LEAF_SIZE, BLOCK_SIZE = 1024, 64
PARENT_TAG, PRUNED_TAG, LEAF_TAG = 0, 1, 2

# The constants of the BLAKE3 specification.
CHUNK_START, CHUNK_END, PARENT, ROOT, KEYED_HASH = 1, 2, 4, 8, 16
IV = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A]
PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]
COLUMNS = [(0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15)]
DIAGONALS = [(0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)]


@dataclass(frozen=True)
class ProvenBytes:
    """The revealed leaves of an array, by leaf index."""

    leaves: dict[int, bytes]

    def get_bytes(self, offset: int, length: int) -> bytes:
        data = b""
        while len(data) < length:
            index, start = divmod(offset + len(data), LEAF_SIZE)
            part = self.leaves.get(index, b"")[start:]
            require(len(part) > 0, f"the proof does not reveal byte {offset + len(data)}")
            data += part
        return data[:length]


def verify_slice(
    proof: Reader, domain: str, root: bytes, max_length: int, known_array: bytes | None = None
) -> ProvenBytes:
    """Consume a SliceProof, and return what it reveals of the array whose hash is `root`.

    If that is `known_array`, the leaves are compared with it instead of hashed.
    """
    key = derive_key(domain)
    input_length, unread_node_count = proof.read_uint(64), proof.read_uint(32)
    require(input_length <= max_length, f"input_length {input_length} exceeds {max_length}")
    leaves = {}
    mismatch_message = f"the {domain} root does not match"

    def hash_node(offset: int, length: int, root_flag: int = 0) -> bytes:
        nonlocal unread_node_count
        unread_node_count -= 1
        tag = proof.read_uint(8)
        if tag == PARENT_TAG and length > LEAF_SIZE:
            left = 1 << ((length - 1).bit_length() - 1)
            children = hash_node(offset, left) + hash_node(offset + left, length - left)
            if known_array:
                return root
            return compress_block(key, children, 0, KEYED_HASH | PARENT | root_flag)
        if tag == PRUNED_TAG and not root_flag:
            return proof.read_bytes(32)
        if tag == LEAF_TAG and proof.read_uint(32) == length <= LEAF_SIZE:
            index = offset // LEAF_SIZE
            leaves[index] = proof.read_bytes(length)
            if known_array:
                require(known_array.startswith(leaves[index], offset), mismatch_message)
                return root
            return hash_leaf(key, leaves[index], index, root_flag)
        raise VerificationError(f"the node at offset {offset} does not fit the {domain} tree")

    require(hash_node(0, input_length, ROOT) == root, mismatch_message)
    require(unread_node_count == 0, f"the {domain} tree has the wrong node count")
    return ProvenBytes(leaves)


def hash_leaf(key: bytes, data: bytes, index: int, root_flag: int) -> bytes:
    value = key
    for start in range(0, max(len(data), 1), BLOCK_SIZE):
        flags = KEYED_HASH | (CHUNK_START if start == 0 else 0)
        if start + BLOCK_SIZE >= len(data):
            flags |= CHUNK_END | root_flag
        value = compress_block(value, data[start : start + BLOCK_SIZE], index, flags)
    return value


def compress_block(value: bytes, block: bytes, counter: int, flags: int) -> bytes:
    """BLAKE3's compression function, which the blake3 package does not export."""
    state = [*struct.unpack("<8I", value), *IV, counter % 2**32, counter >> 32, len(block), flags]
    words = list(struct.unpack("<16I", block.ljust(BLOCK_SIZE, b"\0")))

    def mix_word(total: int, addend: int, word: int, target: int, rotation: int) -> None:
        state[total] = (state[total] + state[addend] + word) % 2**32
        mixed = state[target] ^ state[total]
        state[target] = (mixed >> rotation | mixed << (32 - rotation)) % 2**32

    for _ in range(7):
        for index, (a, b, c, d) in enumerate(COLUMNS + DIAGONALS):
            mix_word(a, b, words[2 * index], d, 16)
            mix_word(c, d, 0, b, 12)
            mix_word(a, b, words[2 * index + 1], d, 8)
            mix_word(c, d, 0, b, 7)
        words = [words[index] for index in PERMUTATION]
    return struct.pack("<8I", *(state[index] ^ state[index + 8] for index in range(8)))
