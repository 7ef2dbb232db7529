import sys

from treefold._cli import main

sys.exit(main())
