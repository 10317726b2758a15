"""Ed25519 verification under ZIP 215, the rules by which the nodes accept a certificate.

Under any stricter rules, one authority could craft a signature that invalidates true proofs.
"""

from hashlib import sha512

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

# The constants of RFC 8032.
PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
COFACTOR = 8
CURVE_D = -121665 * pow(121666, -1, PRIME) % PRIME
SQRT_MINUS_ONE = pow(2, (PRIME - 1) // 4, PRIME)
ENCODED_BASE_POINT = b"\x58" + 31 * b"\x66"

# Extended coordinates (X, Y, Z, T).
Point = tuple[int, int, int, int]


def is_valid_signature(key: bytes, message: bytes, signature: bytes) -> bool:
    """OpenSSL is much faster, and accepts a subset that includes every honest signature."""
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
    except InvalidSignature:
        return satisfies_zip215(key, message, signature)
    return True


def satisfies_zip215(key: bytes, message: bytes, signature: bytes) -> bool:
    """Tell whether S is reduced and [8][S]B = [8](R + [k]A)."""
    base, a, r = map(decode_point, (ENCODED_BASE_POINT, key, signature[:32]))
    s = int.from_bytes(signature[32:], "little")
    if not (base and a and r and s < GROUP_ORDER):
        return False
    k = int.from_bytes(sha512(signature[:32] + key + message).digest(), "little") % GROUP_ORDER
    difference = add_points(
        add_points(r, multiply_point(a, k)), multiply_point(base, GROUP_ORDER - s)
    )
    x, y, z, _ = multiply_point(difference, COFACTOR)
    return x == 0 and y == z


def decode_point(data: bytes) -> Point | None:
    """Unlike RFC 8032, accept an unreduced y, and a sign bit where x is zero."""
    sign, y = divmod(int.from_bytes(data, "little"), 2**255)
    x_squared = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, PRIME) % PRIME
    root = pow(x_squared, (PRIME + 3) // 8, PRIME)
    for candidate in (root, root * SQRT_MINUS_ONE % PRIME):
        if candidate * candidate % PRIME == x_squared:
            x = candidate if candidate % 2 == sign else -candidate
            return x, y, 1, x * y
    return None


def add_points(left: Point, right: Point) -> Point:
    """RFC 8032, section 5.1.4. The formula also doubles, and its result is reduced."""
    (x1, y1, z1, t1), (x2, y2, z2, t2) = left, right
    a, b = (y1 - x1) * (y2 - x2), (y1 + x1) * (y2 + x2)
    c, d = 2 * CURVE_D * t1 * t2 % PRIME, 2 * z1 * z2
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % PRIME, g * h % PRIME, f * g % PRIME, e * h % PRIME


def multiply_point(point: Point, scalar: int) -> Point:
    product = (0, 1, 1, 0)
    for bit in f"{scalar:b}":
        product = add_points(product, product)
        if bit == "1":
            product = add_points(product, point)
    return product
