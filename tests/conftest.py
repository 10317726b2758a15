from collections.abc import Iterator
from contextlib import ExitStack

import pytest

from support import Cluster


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with ExitStack() as cleanup:
        yield Cluster(tmp_path_factory.mktemp("cluster") / "ledger", cleanup)
