"""Keys as openssl and ssh-keygen write them, outside signers, and `cluster.toml`."""

import base64
import subprocess
from types import SimpleNamespace

import pytest
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from quorate import Cluster, Endorsement, Invalid, PrivateKey, load_public_key
from quorate.keys import check_signature

P256 = "-algorithm EC -pkeyopt ec_paramgen_curve:P-256"
PUBLIC = " && openssl pkey -in key -passin pass:secret -pubout -out key.pub"


def make_key(directory, command):
    subprocess.run(command, shell=True, cwd=directory, check=True, capture_output=True)
    return directory / "key"


def mangle(text):
    return b"\xef\xbb\xbf" + b"".join(b"  " + line + b" \r\n" for line in text.splitlines())


@pytest.mark.parametrize(
    ("command", "passphrase"),
    [
        ("openssl genpkey -algorithm ed25519 -out key" + PUBLIC, None),
        ("openssl genpkey -algorithm ed25519 -outform DER -out key" + PUBLIC, None),
        (f"openssl genpkey {P256} -aes256 -pass pass:secret -out key" + PUBLIC, "secret"),
        ("openssl ecparam -name prime256v1 -genkey -out key" + PUBLIC, None),
        ("openssl ecparam -name prime256v1 -genkey -param_enc explicit -out key" + PUBLIC, None),
        ("ssh-keygen -t ed25519 -N secret -f key", "secret"),
        ("ssh-keygen -t ecdsa -N '' -f key", None),
    ],
)
def test_outside_keys_load(tmp_path, command, passphrase):
    private, public = make_key(tmp_path, command), tmp_path / "key.pub"
    key = PrivateKey.load(private, passphrase)
    check_signature(load_public_key(public), b"hello", key.sign(b"hello").hex())
    if passphrase:
        for wrong in (None, "guess"):
            with pytest.raises(Invalid):
                PrivateKey.load(private, wrong)
    if "DER" not in command:
        for path in (private, public):
            path.write_bytes(mangle(path.read_bytes()))
        assert PrivateKey.load(private, passphrase).public_key == load_public_key(public)


@pytest.mark.parametrize(
    "command",
    [
        "ssh-keygen -t ecdsa -b 384 -N '' -f key",
        "openssl genpkey -algorithm ed448 -out key" + PUBLIC,
        "echo nonsense | tee key key.pub",
    ],
)
def test_other_keys_are_refused(tmp_path, command):
    with pytest.raises(Invalid):
        PrivateKey.load(make_key(tmp_path, command))
    with pytest.raises(Invalid):
        load_public_key(tmp_path / "key.pub")


def pem(label, der):
    return b"-----BEGIN %b-----\n%b-----END %b-----\n" % (label, base64.encodebytes(der), label)


@pytest.mark.parametrize("size", [30, 31, 32, 33])
def test_a_p256_scalar_loads_with_or_without_its_leading_zeroes(tmp_path, size):
    def der(kind, *parts):
        return bytes([kind, sum(map(len, parts))]) + b"".join(parts)

    scalar = int.from_bytes(b"\x7f" * min(size, 31), "big")
    curve, secret = bytes.fromhex("06082a8648ce3d030107"), der(4, scalar.to_bytes(size, "big"))
    sec1 = der(0x30, der(2, b"\1"), secret, der(0xA0, curve))
    algorithm = der(0x30, bytes.fromhex("06072a8648ce3d0201"), curve)
    pkcs8 = der(0x30, der(2, b"\0"), algorithm, der(4, der(0x30, der(2, b"\1"), secret)))
    expected = PrivateKey(ec.derive_private_key(scalar, ec.SECP256R1())).public_key
    for data in (sec1, pkcs8, pem(b"EC PRIVATE KEY", sec1), pem(b"PRIVATE KEY", pkcs8)):
        (tmp_path / "key").write_bytes(data)
        assert PrivateKey.load(tmp_path / "key").public_key == expected


@pytest.mark.parametrize("algorithm", ["-algorithm ed25519", P256])
def test_a_public_key_loads_as_the_command_line_loads_it(tmp_path, cli, algorithm):
    key = PrivateKey.load(make_key(tmp_path, f"openssl genpkey {algorithm} -out key" + PUBLIC))
    bare = b"".join((tmp_path / "key.pub").read_bytes().splitlines()[1:-1])
    text = key.public_key.encode()
    for data in (bare, mangle(bare), b"# alice\n\n" + text):
        (tmp_path / "key.pub").write_bytes(data)
        assert load_public_key(tmp_path / "key.pub") == key.public_key
        assert key.public_key in cli("key", "show", "key.pub")


def test_a_key_that_cannot_be_used_is_refused_by_its_true_cause(tmp_path):
    private = make_key(tmp_path, "ssh-keygen -t ed25519 -N secret -Z 3des-cbc -f key")
    public = tmp_path / "key.pub"
    assert PrivateKey.load(private, "secret").public_key == load_public_key(public)
    legacy = "openssl ecparam -name prime256v1 -genkey | openssl ec -aes256 -passout pass:secret"
    make_key(tmp_path, legacy + " -out legacy")
    with pytest.raises(Invalid, match=r"cipher.*openssl pkcs8"):
        PrivateKey.load(tmp_path / "legacy", "secret")
    for load in (PrivateKey.load, load_public_key, Cluster.load):
        with pytest.raises(FileNotFoundError, match="absent"):
            load(tmp_path / "absent")
    with pytest.raises(Invalid, match="this is a public key"):
        PrivateKey.load(public)
    with pytest.raises(Invalid, match="this is a private key"):
        load_public_key(private)
    public.write_bytes(public.read_bytes() * 2)
    with pytest.raises(Invalid, match="more than one key"):
        load_public_key(public)


def test_a_saved_key_is_private_and_never_overwritten(tmp_path, alice, bob):
    path = tmp_path / "key"
    alice.save(path)
    with pytest.raises(FileExistsError):
        bob.save(path)
    assert path.stat().st_mode & 0o777 == 0o600
    assert PrivateKey.load(path).public_key == alice.public_key


def test_an_outside_signer_may_return_der_but_not_another_keys_signature(bob):
    key = ec.generate_private_key(ec.SECP256R1())
    signer = SimpleNamespace(
        public_key=PrivateKey(key).public_key,
        sign=lambda message: key.sign(message, ec.ECDSA(hashes.SHA256())),
    )
    check_signature(signer.public_key, b"hello", Endorsement.by(signer, b"hello").signature)
    signer.public_key = bob.public_key
    with pytest.raises(Invalid):
        Endorsement.by(signer, b"hello")


def test_a_cluster_file_survives_an_editor_and_a_typo_is_named(cluster, tmp_path):
    path = tmp_path / "cluster.toml"
    path.write_bytes(mangle(cluster.read_bytes()))
    assert Cluster.load(path) == Cluster.load(cluster)
    path.write_text('tokn = "x"\n' + cluster.read_text())
    with pytest.raises(Invalid, match="tokn"):
        Cluster.load(path)


def test_the_token_is_the_first_line_of_its_file(cluster, tmp_path):
    (tmp_path / "token").write_text("the-new-one\r\nthe-old-one\r\n")
    loaded = Cluster.load(cluster)
    loaded.token_file = str(tmp_path / "token")
    assert loaded.headers()["Authorization"] == "Bearer the-new-one"
